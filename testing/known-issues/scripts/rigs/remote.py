"""A node's TCP ports, with TLS and tokens, and stock gRPC clients of them."""

import asyncio
import collections
import os
import subprocess
import sys

import grpc

from rigs.api import fields
from rigs.builds import CHECKOUT

API_PORT, ENTRIES_PORT = 8010, 9999

# grpcio reads these when it makes its first channel. All calls go to loopback.
os.environ.update(GRPC_ENABLE_FORK_SUPPORT="0", GRPC_VERBOSITY="NONE", no_grpc_proxy="127.0.0.0/8")
for name in ("http_proxy", "https_proxy", "grpc_proxy"):
    os.environ.pop(name, None)


def load_api():
    """The API's messages and stubs, from this checkout."""
    sys.path.append(str(CHECKOUT / "crates/proto"))
    return grpc.protos_and_services("keelway/v1/keelway.proto")


def make_certificate(folder, *names):
    """Writes api.pem and api.key."""
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    request += f" -subj /CN=keelway -addext subjectAltName={','.join(names)}"
    request += " -keyout api.key -out api.pem"
    subprocess.run(request.split(), cwd=folder, check=True, capture_output=True)


def open_ports(net, nodes, api=True, entries=False):
    """Gives the nodes the API on TCP, with a token for each role, or a port for entries."""
    folder = net.folder
    if api:
        make_certificate(folder, *(f"IP:{n.host}" for n in nodes))
        for role in ("read", "host"):
            (folder / f"{role}.token").touch(0o600)
            (folder / f"{role}.token").write_text(os.urandom(32).hex())
    for n in nodes:
        if api:
            n.flags |= dict(
                api_listen=f"{n.host}:{API_PORT}",
                api_cert_file=folder / "api.pem",
                api_key_file=folder / "api.key",
                api_read_token_file=folder / "read.token",
                api_host_token_file=folder / "host.token",
            )
        if entries:
            n.flags |= dict(entries_listen=f"{n.host}:{ENTRIES_PORT}")


def remote_flags(nodes, role="read", port=API_PORT):
    folder = nodes[0].net.folder
    return [w for n in nodes for w in ("--api", f"https://{n.host}:{port}")] + [
        "--token-file",
        str(folder / f"{role}.token"),
        "--ca-file",
        str(folder / "api.pem"),
    ]


def channel(node, role="local", port=API_PORT):
    own = [("grpc.use_local_subchannel_pool", 1)]
    if role == "local":
        return grpc.aio.insecure_channel(
            f"unix:{node.data}/api.sock", options=own + [("grpc.default_authority", "localhost")]
        )
    if role == "entries":
        return grpc.aio.insecure_channel(f"{node.host}:{ENTRIES_PORT}", options=own)
    folder = node.net.folder
    both = grpc.composite_channel_credentials(
        grpc.ssl_channel_credentials((folder / "api.pem").read_bytes()),
        grpc.access_token_call_credentials((folder / f"{role}.token").read_text()),
    )
    return grpc.aio.secure_channel(f"{node.host}:{port}", both, options=own)


def refusal(error):
    return dict(list(error.trailing_metadata() or ())).get("keelway-error")


class Entries:
    """One `SubscribeEntries` call. `got` has each slot's messages."""

    def __init__(self, node):
        self.got, self.error = collections.defaultdict(list), None
        self.task = asyncio.ensure_future(self.read(node))

    async def read(self, node):
        try:
            async with channel(node, "entries") as way:
                async for message in way.unary_stream(
                    "/shredstream.ShredstreamProxy/SubscribeEntries"
                )(b""):
                    entry = fields(message)
                    self.got[entry[1]].append(entry[2])
        except grpc.RpcError as error:
            self.error = f"{refusal(error)}: {error.details()}"

    def lacks(self, versions):
        return [v.slot for v in versions if self.got.get(v.slot, []) != v.batches()]
