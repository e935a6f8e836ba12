"""Stock gRPC stubs, on a node's Unix socket or its TCP ports."""

import os
import sys

from recording.world import API_PORT, ENTRIES_PORT
from rigs.builds import CHECKOUT

os.environ |= dict(GRPC_ENABLE_FORK_SUPPORT="0", GRPC_VERBOSITY="NONE")
import grpc  # noqa: E402

sys.path.append(str(CHECKOUT / "crates/proto"))
pb, services = grpc.protos_and_services("keelway/v1/keelway.proto")
entries_pb, entries_services = grpc.protos_and_services("shredstream/entries.proto")
Failure = grpc.aio.AioRpcError
OPTIONS = [
    ("grpc.default_authority", "localhost"),
    ("grpc.ssl_target_name_override", "localhost"),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_http_proxy", 0),
]


class Connection:
    """`async with Connection(node) as api`. With a token, it goes over TLS."""

    def __init__(self, node, token=None, entries=False):
        self.stub = entries_services.ShredstreamProxyStub if entries else services.KeelwayStub
        if entries:
            self.channel = grpc.aio.insecure_channel(f"{node.host}:{ENTRIES_PORT}", OPTIONS)
        elif token:
            credentials = grpc.composite_channel_credentials(
                grpc.ssl_channel_credentials((node.net.folder / "api.pem").read_bytes()),
                grpc.access_token_call_credentials(token),
            )
            self.channel = grpc.aio.secure_channel(f"{node.host}:{API_PORT}", credentials, OPTIONS)
        else:
            self.channel = grpc.aio.insecure_channel(f"unix:{node.data}/api.sock", OPTIONS)

    async def __aenter__(self):
        return self.stub(self.channel)

    async def __aexit__(self, *_):
        await self.channel.close()


def cause_of(node, call, failure, expected=()):
    """The refusal's name, or None if the connection failed."""
    cause = dict(tuple(failure.trailing_metadata() or ())).get("keelway-error")
    node.net.counts[f"{call}: {cause or 'no answer'}"] += 1
    is_allowed = cause in (None, "catching_up", "stopping", "busy", *expected)
    node.net.need(
        "a good call is refused only for a while", is_allowed, node, call, failure.details()
    )
    return cause
