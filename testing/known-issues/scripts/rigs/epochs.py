"""A chain with epochs, and a mock of a validator's RPC on it."""

import asyncio
import collections
import functools
import json

from rigs.api import epoch_request
from rigs.basics import CHAIN, now, sleep, within
from rigs.blocks import Block, Key
from rigs.cluster import Consumer
from rigs.commands import said
from rigs.rpc import known_tip

BY_RPC = dict(schedule=None, chain_version=None, genesis_unix_ms=None)
SMALL = dict(owners=2, log_limit="256MiB")


class Chain:
    """Slots of `slot_s` from slot `first` on. Each turn of four slots goes to one of `keys`,
    drawn by the turn's number."""

    def __init__(self, net, keys, first=5000, epoch=1000, slot_s=0.4):
        self.net, self.keys, self.epoch, self.slot_s, self.zero = (
            net,
            keys,
            epoch,
            slot_s,
            now() - first * slot_s,
        )
        self.feeds, self.refused = [], []
        net.tip, net.at, net.leader, net.genesis_ms = self.tip, self.at, self, int(1000 * self.zero)

    def tip(self):
        return int((now() - self.zero) / self.slot_s)

    def at(self, slot):
        return sleep(max(0, self.zero + slot * self.slot_s - now()))

    def skip_to(self, slot):
        """Stands for the time that passes while all nodes are down."""
        self.zero = now() - slot * self.slot_s

    def staked(self, epoch):
        return self.keys

    def __getitem__(self, slot):
        keys = self.staked(slot // self.epoch)
        return keys[(slot // 4 * 0x9E3779B9 & 0xFFFFFFFF) * len(keys) >> 32]

    def feed(self, nodes):
        """Sends each slot's block to the nodes that are in `feeds` at that time."""
        self.feeds = list(nodes)

        async def run():
            slot = self.tip()
            while True:
                slot += 1
                await self.at(slot)
                if self.net.head and slot - self.net.head.slot > 60000:
                    self.net.head = None
                self.net.send(self.net.block(slot, sets=1, k=4).sets[0].fragments, self.feeds)

        return asyncio.ensure_future(run())

    def lead(self, nodes):
        """Each leader submits its block to its own node. `refused` lists the slots at which that
        node said no."""

        async def run():
            slot = self.tip()
            while True:
                slot += 1
                await self.at(slot)
                node = next((n for n in nodes if n.key is self[slot] and n.up), None)
                if not node:
                    continue
                before, block = self.net.head, self.net.block(slot, sets=1, k=4)
                answer = await node.submit(block.sets[0].fragments)
                if not answer:
                    self.net.head = before
                    del self.net.signed[slot]
                if answer is False:
                    self.refused.append(slot)

        return asyncio.ensure_future(run())

    def set_epoch(self, node, number, slot_ms=None):
        keys, first = self.staked(number), number * self.epoch
        leaders = [self[slot] for slot in range(first, first + self.epoch)]
        return node.call(
            "SetEpoch", epoch_request(first, dict.fromkeys(keys, 10**12), leaders, slot_ms), 10
        )


class LateLeader(Chain):
    """Four leaders, and a small one that has every fifth turn from the slot `begins` on."""

    def __init__(self, net, begins=5100):
        self.small, self.false, self.begins = Key("small"), Key("false"), begins
        super().__init__(net, [Key(f"leader{i}") for i in range(4)] + [self.small])

    def __getitem__(self, slot):
        is_small = slot >= self.begins and (slot - self.begins) // 4 % 5 == 0
        return self.small if is_small else self.keys[slot // 4 % 4]

    def misnamed(self, number):
        """An RPC's `leaders` with a false key for the small one."""
        right = AgaveRpc(self).leaders(number).items()
        return {self.false.text if key == self.small.text else key: at for key, at in right}

    async def misleads(self, node, turns=3):
        """The false key signs the small leader's first slot. Says whether the node gives that
        block, or loses a true one."""
        net, wanted = self.net, range(self.begins - 4, self.begins + 20 * turns)
        consumer = Consumer(node, "--from-slot", wanted.start)
        await self.at(self.begins - 2)
        forged = Block(self.false, self.begins, net.head, sets=1, k=4)
        net.send(forged.sets[0].fragments, [node])
        await self.at(wanted.stop)
        has_all = await within(lambda: set(wanted) <= set(consumer.blocks), 10)
        took = consumer.blocks.get(self.begins, {}).get("id") == forged.id
        net.say(consumer.account(wanted), "; gave the wrong key's block:", took)
        net.say(*said(node, "an RPC")[-6:])
        return took or not has_all


class AgaveRpc:
    """Like Agave's: it is healthy up to 128 slots behind, and has the leaders of ten epochs, up
    to the one after its root's.

    `lag()` gives the slots that it is behind, and `delay` the seconds that a method's reply
    takes. `refuses(method)` says whether a rate limit hits that call."""

    FULL_API_ONLY = (
        "getEpochSchedule",
        "getClusterNodes",
        "getVatActiveSetRankMap",
        "getSlotLeaders",
    )

    def __init__(self, chain):
        self.chain, self.lag, self.delay, self.is_up, self.has_full_api = (
            chain,
            lambda: 0,
            {},
            True,
            True,
        )
        self.refuses = lambda method: False
        self.leaders = functools.lru_cache(8)(self.list_leaders)
        self.calls, self.name, self.genesis = (
            collections.Counter(),
            Key("rpc").text,
            Key("genesis").text,
        )

    async def start(self):
        self.server = await asyncio.start_server(self.serve, "127.0.0.1", 0)
        self.url = f"http://127.0.0.1:{self.server.sockets[0].getsockname()[1]}"
        return self

    async def serve(self, reader, writer):
        try:
            while True:
                self.head = (await reader.readuntil(b"\r\n\r\n")).decode()
                request = json.loads(
                    await reader.readexactly(
                        int(self.head.lower().split("content-length:")[1].split()[0])
                    )
                )
                if not self.is_up:
                    return
                method = request["method"]
                self.calls[method] += 1
                body = json.dumps(
                    {
                        "jsonrpc": "2.0",
                        "id": request["id"],
                        **self.answer(method, request.get("params") or [None]),
                    },
                    separators=(",", ":"),
                ).encode()
                await sleep(self.delay.get(method, self.delay.get("all", 0)))
                writer.write(
                    b"HTTP/1.1 200 OK\r\ncontent-type: application/json\r\n"
                    b"content-length: %d\r\n\r\n" % len(body) + body
                )
                await writer.drain()
        except (OSError, asyncio.IncompleteReadError):
            pass
        finally:
            writer.close()

    def list_leaders(self, number):
        offsets, chain = {}, self.chain
        for at in range(0, chain.epoch, 4):
            offsets.setdefault(chain[number * chain.epoch + at].text, []).extend(range(at, at + 4))
        return offsets

    def answer(self, method, params):
        if self.refuses(method):
            return {"error": {"code": 429, "message": "too many requests"}}
        lag, length = int(self.lag()), self.chain.epoch
        slot = self.chain.tip() - lag
        newest = (slot - 2) // length + 1
        asked = (params[0] if isinstance(params[0], int) else slot) // length
        if method == "getHealth" and lag > 128:
            return {"error": {"code": -32005, "message": "behind", "data": {"numSlotsBehind": lag}}}

        def ranks(keys):
            return {
                "epoch": asked,
                "totalStake": len(keys) * 10**12,
                "validators": [
                    {"rank": at, "nodePubkey": key.text, "stake": 10**12}
                    for at, key in enumerate(keys)
                ],
            }

        result = {
            "getHealth": lambda: "ok",
            "getSlot": lambda: slot,
            "getGenesisHash": lambda: self.genesis,
            "getIdentity": lambda: {"identity": self.name},
            "getEpochInfo": lambda: {
                "absoluteSlot": slot,
                "blockHeight": slot,
                "epoch": slot // length,
                "slotIndex": slot % length,
                "slotsInEpoch": length,
            },
            "getClusterNodes": lambda: [{"pubkey": self.name, "shredVersion": CHAIN}],
            "getEpochSchedule": lambda: {
                "slotsPerEpoch": length,
                "leaderScheduleSlotOffset": length,
                "warmup": False,
                "firstNormalEpoch": 0,
                "firstNormalSlot": 0,
            },
            "getLeaderSchedule": lambda: (
                self.leaders(asked) if newest - 10 < asked <= newest else None
            ),
            "getVatActiveSetRankMap": lambda: {
                "context": {"slot": slot - 2},
                "value": ranks(self.chain.staked(asked)) if newest - 5 < asked <= newest else None,
            },
        }.get(method)
        if not result or method in self.FULL_API_ONLY and not self.has_full_api:
            return {"error": {"code": -32601, "message": "no such method"}}
        return {"result": result()}


async def follows(node, chain):
    return abs(await known_tip(node) - chain.tip()) < 8


def stored(node):
    return sorted(int(path.stem) for path in (node.data / "epochs").glob("*.*"))


def as_member(node, rpc, entrypoint, **flags):
    node.flags = (
        dict(
            rpc=rpc.url,
            entrypoint=f"{entrypoint.host}:8002",
            identity=node.key.write(node.folder / "key.json"),
        )
        | BY_RPC
        | SMALL
        | flags
    )
