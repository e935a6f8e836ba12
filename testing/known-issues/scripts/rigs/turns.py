"""Asks a node whether a key may lead."""

from dataclasses import dataclass

from rigs.api import field, fields, number_field
from rigs.basics import until
from rigs.blocks import Key
from rigs.cluster import Node


@dataclass
class Turn:
    slot: int
    parent: int | None


async def may_lead(node: Node, key: Key, from_slot: int = 0, wait_ms: int = 0) -> Turn | str:
    """The turn, or why not."""
    request = field(1, key.public) + number_field(2, from_slot) + number_field(3, wait_ms)
    reply = fields(await node.call("MayLead", request, wait_ms / 1000 + 60) or b"")
    if reply.get(1):
        return Turn(reply[3], fields(reply.get(4, b"")).get(1))
    return reply.get(2, b"no answer").decode()


async def next_turn(node: Node, key: Key, from_slot: int = 0) -> Turn:
    async def ask() -> Turn | None:
        turn = await may_lead(node, key, from_slot, 10_000)
        return turn if isinstance(turn, Turn) else None

    return await until(ask, 90)
