"""A mock of Solana's RPC, which serves the net's schedule."""

import collections
import http.server
import json
import sys
import threading
import time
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
        self.epoch = EPOCH
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def slot(self) -> int:
        return self.net.tip() + (0 if CONTROL else self.error)

    def leader(self, slot: int) -> Key:
        return self.net.leader[slot]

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
            for offset in range(self.epoch):
                leader = self.leader(params[0] // self.epoch * self.epoch + offset)
                offsets.setdefault(leader.text, []).append(offset)
            return offsets
        identity = Key("rpc").text
        return {
            "getHealth": "ok",
            "getGenesisHash": Key("genesis").text,
            "getIdentity": {"identity": identity},
            "getClusterNodes": [{"pubkey": identity, "shredVersion": CHAIN}],
            "getEpochSchedule": {
                "slotsPerEpoch": self.epoch,
                "leaderScheduleSlotOffset": self.epoch,
                "warmup": False,
                "firstNormalEpoch": 0,
                "firstNormalSlot": 0,
            },
        }.get(method)


class PlainRpc(MockRpc):
    """It does not tell the chain's clock, and each answer takes `delay` seconds.

    `leaders` replaces the keys of some slots, and `asked` counts the calls.
    """

    def __init__(self, net: Net, epoch: int = EPOCH, delay: float = 0) -> None:
        super().__init__(net)
        self.epoch, self.delay, self.leaders, self.asked = epoch, delay, {}, collections.Counter()

    def flags(self) -> dict[str, Any]:
        return dict(rpc=self.url, schedule=None, genesis_unix_ms=None)

    def leader(self, slot: int) -> Key:
        return self.leaders.get(slot, self.net.leader[slot % len(self.net.leader)])

    def answer(self, method: str, params: list[Any]) -> Any:
        self.asked[method] += 1
        time.sleep(self.delay)
        return None if method == "getAccountInfo" else super().answer(method, params)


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


async def known_tip(node: Node) -> int:
    """0 while the node has no tip, or does not answer."""
    return fields((await node.status()).get(WINDOW_FIELD, b"")).get(TIP_FIELD, 0)


async def tip_of(node: Node) -> int:
    tip = await known_tip(node)
    assert tip, f"{node} has no tip"
    return tip
