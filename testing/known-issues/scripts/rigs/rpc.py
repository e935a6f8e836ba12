"""A mock of Solana's RPC, which serves the net's schedule."""

import http.server
import json
import sys
import threading
from typing import Any

from rigs.api import fields
from rigs.basics import CHAIN, CONTROL
from rigs.blocks import Key
from rigs.cluster import Net, Node

EPOCH = 1000
# The numbers of `NodeStatus.window` and `Window.tip` in the API.
WINDOW_FIELD, TIP_FIELD = 11, 2


class MockRpc(http.server.ThreadingHTTPServer):
    """Its slot is `error` slots off the chain's, and the error grows by `drift` with each poll.

    The chain's clock is `slow_s` seconds slow.
    """

    def __init__(self, net: Net) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.net, self.error, self.drift, self.slow_s = net, 0, 0, 0
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def slot(self) -> int:
        return self.net.tip() + (0 if CONTROL else self.error)

    def handle_error(self, *request: Any) -> None:
        # A node may be killed amid a call.
        if not isinstance(sys.exception(), ConnectionError):
            super().handle_error(*request)

    def answer(self, method: str, params: list[Any]) -> Any:
        if method == "getSlot":
            self.error += self.drift
            return self.slot()
        if method == "getAccountInfo":
            slot = self.slot()
            made = int(self.net.start_of(slot)) - self.slow_s
            clock = {"type": "clock", "info": {"slot": slot, "unixTimestamp": made}}
            return {"context": {"slot": slot}, "value": {"data": {"parsed": clock}}}
        if method == "getLeaderSchedule":
            offsets: dict[str, list[int]] = {}
            for offset in range(EPOCH):
                leader = self.net.leader[params[0] // EPOCH * EPOCH + offset]
                offsets.setdefault(leader.text, []).append(offset)
            return offsets
        identity = Key("rpc").text
        return {
            "getHealth": "ok",
            "getGenesisHash": Key("genesis").text,
            "getIdentity": {"identity": identity},
            "getClusterNodes": [{"pubkey": identity, "shredVersion": CHAIN}],
            "getEpochSchedule": {
                "slotsPerEpoch": EPOCH,
                "leaderScheduleSlotOffset": EPOCH,
                "warmup": False,
                "firstNormalEpoch": 0,
                "firstNormalSlot": 0,
            },
        }.get(method)


class Handler(http.server.BaseHTTPRequestHandler):
    server: MockRpc

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["content-length"])))
        result = self.server.answer(request["method"], request.get("params", []))
        body = json.dumps({"jsonrpc": "2.0", "id": request["id"], "result": result}).encode()
        self.send_response(200)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: Any) -> None:
        pass


async def tip_of(node: Node) -> int:
    return fields((await node.status())[WINDOW_FIELD])[TIP_FIELD]
