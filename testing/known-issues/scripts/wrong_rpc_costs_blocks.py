"""A lone node takes its tip from a mock RPC that is wrong, while the chain runs on.

Exit 1 if the consumer lacks a block, or if the tip stays wrong once the RPC is mended.
how=stays: the RPC jumps 600 slots ahead amid the blocks, for longer than `window-behind`.
how=halt: it jumps while no blocks come, and the node restarts before they come again.
how=creeps: it runs ahead by 12 slots with each poll.
how=first-ahead, how=first-lags: it is 600 slots off from its first reply on.

Options: how=stays|halt|creeps|first-ahead|first-lags control=1
"""

import http.server
import json
import threading
from typing import Any

from rigs.api import fields
from rigs.basics import CHAIN, CONTROL, opt, sleep, until
from rigs.blocks import Key, flat
from rigs.cluster import Consumer, Net, Node, main

EPOCH, FAR, WINDOW_BEHIND = 1000, 600, 10
# The numbers of `NodeStatus.window` and `Window.tip` in the API.
WINDOW_FIELD, TIP_FIELD = 11, 2


class MockRpc(http.server.ThreadingHTTPServer):
    """Its slot is `error` slots off the chain's, and the error grows by `drift` with each poll."""

    def __init__(self, net: Net) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.net, self.error, self.drift = net, 0, 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def answer(self, method: str, params: list[Any]) -> Any:
        if method == "getSlot":
            self.error += self.drift
            return self.net.tip() + (0 if CONTROL else self.error)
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


async def case(net: Net) -> bool:
    how, keys = opt("how", "stays"), [Key(name) for name in "abc"]
    net.schedule(lambda slot: keys[slot % 3])
    rpc = MockRpc(net)
    rpc.error = {"first-ahead": FAR, "first-lags": -FAR}.get(how, 0)
    url = f"http://127.0.0.1:{rpc.server_port}"
    flags = dict(schedule=None, genesis_unix_ms=None, log_limit="64MiB")
    node = Node(net, "node", rpc=url, window_behind=WINDOW_BEHIND, **flags)
    await net.start([node])
    await sleep(1)
    tail = Consumer(node, "--from-slot", net.tip())

    async def lead(slots: int) -> None:
        first = net.tip() + 1
        for slot in range(first, first + slots):
            await net.at(slot)
            net.send(flat(net.block(slot, sets=1, k=2)), [node])

    async def is_tip_right() -> bool:
        window = fields((await node.status())[WINDOW_FIELD])
        return abs(window[TIP_FIELD] - net.tip()) <= 4

    await lead(8)
    if how == "halt":
        await sleep(8)
    if how in ("stays", "halt"):
        rpc.error = FAR
    if how == "halt":
        await sleep(2)
        await node.stop()
        await net.start([node])
    rpc.drift = 12 * (how == "creeps")
    await lead(3 * WINDOW_BEHIND)
    rpc.error = rpc.drift = 0
    await lead(8)
    is_mended = await until(is_tip_right, 1)
    is_whole = await until(lambda: set(net.signed) <= set(tail.blocks), 3)
    net.say(tail.account(net.signed), f"; the tip is right again: {is_mended}")
    return not (is_whole and is_mended)


main(case)
