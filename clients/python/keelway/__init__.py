"""A client of a Keelway node. docs/clients.md builds a validator with it."""

import keelway.v1.keelway_pb2 as messages
from keelway.blocks import Blocks, WholeBlock
from keelway.client import Client
from keelway.errors import KeelwayError
from keelway.follower import Follower
from keelway.keys import Keypair, Signer
from keelway.leader import BlockRef, Leader, Turn

__all__ = [
    "BlockRef",
    "Blocks",
    "Client",
    "Follower",
    "KeelwayError",
    "Keypair",
    "Leader",
    "Signer",
    "Turn",
    "WholeBlock",
    "messages",
]
