"""Real nodes and consumers, in namespaces of their own whose only network is loopback."""

import asyncio
import collections
import contextlib
import functools
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from rigs import failures
from rigs.api import fields, grpc, varint
from rigs.basics import CHAIN, FIRST, SLOT_S, UNSHARE, now, opt, sleep, spans, until, within
from rigs.blocks import Block, Key

SHOWN_NODES = 6


@functools.cache
def has_cold_start(binary):
    usage = subprocess.run([binary, "run", "--help"], capture_output=True).stdout
    return b"--cold-start" in usage


class Node:
    is_cold = awaits_host = False

    def __init__(self, net, name, key=None, **flags):
        self.net, self.name, self.key, self.flags, self.process = (
            net,
            name,
            key or Key(name),
            flags,
            None,
        )
        self.folder = net.folder / name
        self.folder.mkdir()
        self.data = self.folder / "data"
        self.host, self.paused, self.started = net.new_address(), False, 0
        net.nodes.append(self)

    def __repr__(self):
        return self.name

    @property
    def up(self):
        return self.process is not None and not self.paused

    def flags_of_net(self):
        net = self.net
        flags = dict(listen=f"{self.host}:8002", **own_chain(net), data_dir=self.data)
        if (net.folder / "peers.txt").exists():
            flags |= dict(
                peers=net.folder / "peers.txt", identity=self.key.write(self.folder / "key.json")
            )
        return flags | net.flags

    def first_start_words(self, flags, binary):
        """`--cold-start` where the manual has an operator give it: to the founder of a cluster
        without a list, and to the nodes that `Net.start` has marked."""
        named, is_cold, self.is_cold = flags.get("entrypoint"), self.is_cold, False
        named = named if isinstance(named, list) else [named]
        founds = flags.get("listen") in named and self.net.founder is None
        if founds:
            self.net.founder = self
        is_lone = not any(map(flags.get, ("peers", "entrypoint", "upstream", "rpc")))
        self.awaits_host = is_lone and flags.get("tip") == "host" and flags.get("schedule")
        is_cold = (is_cold or founds) and not self.data.exists()
        return ["--cold-start"] * (is_cold and has_cold_start(binary))

    async def is_set_up(self):
        """Ready, or a lone node that lacks only its host's first tip."""
        status = await self.status()
        lacks_tip = status.get(3) == b"the host has not set the tip yet"
        return status.get(2) or self.awaits_host and lacks_tip

    async def start(self, binary=None, wait=20, **more):
        net, flags = self.net, self.flags_of_net() | self.flags | more
        words = [
            str(w)
            for k, v in flags.items()
            if v is not None
            for item in (v if isinstance(v, list) else [v])
            for w in ("--" + k.replace("_", "-"), item)
        ]
        words += self.first_start_words(flags, binary or net.binary)
        self.process, self.started = (
            subprocess.Popen(
                [binary or net.binary, "run", *words], stderr=(self.folder / "log").open("a")
            ),
            now(),
        )
        return await within(lambda: self.call("Status"), wait)

    async def stop(self, how=signal.SIGKILL):
        process, self.process = self.process, None
        if not process:
            return
        if process.poll() is not None:
            self.net.crashes.append((self.name, process.returncode))
        process.send_signal(how)
        process.send_signal(signal.SIGCONT)
        self.paused = False
        if not await within(lambda: process.poll() is not None, 30):
            self.net.crashes += [(self.name, "no exit 30 s after SIGTERM")] * (
                how != signal.SIGKILL
            )
            process.kill()
            await until(lambda: process.poll() is not None, 600)

    def pause(self):
        self.paused = True
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.paused = False
        self.process.send_signal(signal.SIGCONT)

    def wipe(self):
        shutil.rmtree(self.data)

    def call(self, method, message=b"", patience=3):
        return grpc(self.data / "api.sock", method, message, patience)

    async def status(self):
        reply = await self.call("Status")
        return fields(reply) if reply else {}

    async def ready(self):
        return bool((await self.status()).get(2))

    async def role(self):
        return fields((await self.status()).get(32, b"")).get(1, b"").decode()

    async def set_tip(self, slot):
        return await self.call("SetTip", b"\x08" + varint(slot))

    async def set_root(self, slot):
        return await self.call("SetRoot", b"\x08" + varint(slot))

    async def set_identity(self, key):
        return await self.call("SetIdentity", b"\x0a\x20" + key.seed, 10)

    async def submit(self, fragments, patience=3):
        reply = await self.call(
            "SubmitFragments", b"".join(b"\x0a" + varint(len(f)) + f for f in fragments), patience
        )
        return reply if reply in (None, False) else True

    async def command(self, *words, patience=90):
        """Exit code (None if it hung), JSON lines and standard error."""
        process = await asyncio.create_subprocess_exec(
            self.net.binary,
            *map(str, words),
            "--data-dir",
            self.data,
            "--json",
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        done = asyncio.ensure_future(process.communicate())
        hung = not (await asyncio.wait([done], timeout=patience))[0]
        if hung:
            process.kill()
        out, err = await done
        return (
            None if hung else process.returncode,
            [json.loads(line) for line in out.splitlines() if line.endswith(b"}")],
            err.decode().strip(),
        )


class Consumer:
    """`keelway tail --json`, which resumes by itself. `move` resumes it by cursor on any node."""

    def __init__(self, node, *start, fill=False, name=None):
        self.start, self.fill, self.events, self.blocks, self.process, self.exits = (
            start,
            fill,
            [],
            {},
            None,
            [],
        )
        self.name = name or node.name + ("+fill" if fill else "")
        self.begin(node)
        node.net.consumers.append(self)

    def begin(self, node):
        self.node = node
        self.task = asyncio.ensure_future(self.read(node))

    async def read(self, node):
        start = ("--cursor", self.events[-1]["cursor"]) if self.events else self.start
        errors = node.folder / f"tail-{self.name}"
        process = await asyncio.create_subprocess_exec(
            node.net.binary,
            "tail",
            "--data-dir",
            node.data,
            "--json",
            *map(str, start),
            *["--fill"] * self.fill,
            stdout=subprocess.PIPE,
            stderr=errors.open("a"),
            limit=1 << 22,
        )
        try:
            while (line := await process.stdout.readline()).endswith(b"\n"):
                event = json.loads(line)
                event["at"], event["node"] = now(), node.name
                self.events.append(event)
                if event["event"] == "block" or event["event"] == "late" and not self.fill:
                    self.blocks[event["slot"]] = event
            self.exits.append((now(), node.name, await process.wait(), errors.read_text()[-300:]))
        finally:
            if process.returncode is None:
                process.kill()

    async def stop(self):
        self.task.cancel()
        await asyncio.wait([self.task])

    async def move(self, node, forget=0):
        await self.stop()
        for _ in range(min(forget, len(self.events) - 1)):
            if (event := self.events.pop())["event"] == "block":
                self.blocks.pop(event["slot"], None)
        self.begin(node)

    def gaps(self):
        return {
            s
            for e in self.events
            if e["event"] == "gap"
            for s in range(e["first_slot"], e["last_slot"] + 1)
        }

    def abandoned(self):
        return {e["slot"]: e["reason"] for e in self.events if e["event"] == "abandoned"}

    def account(self, slots):
        lacking = set(slots) - set(self.blocks)
        gaps, ended = lacking & self.gaps(), lacking & set(self.abandoned())
        return (
            f"{self.name}: lacks {len(lacking)} of {len(set(slots))} blocks (gap: "
            f"{spans(gaps)}; abandoned: {spans(ended)}; no verdict: "
            f"{spans(lacking - gaps - ended)})"
        )


def write_leaders(path, leaders):
    """A schedule file of these keys, by slot."""
    entries = [{"slot": slot, "leader": key.text} for slot, key in leaders.items()]
    path.write_text(json.dumps({"epoch": 0, "leaderScheduleEntries": entries}))
    return path


class Net:
    founder = None

    def __init__(self, folder):
        self.binary, self.folder, self.flags = os.path.abspath(sys.argv[1]), folder, {}
        self.nodes, self.consumers, self.crashes, self.addresses, self.signed, self.head = (
            [],
            [],
            [],
            10,
            {},
            None,
        )
        self.genesis_ms, self.t0, self.udp = int(1000 * (now() - FIRST * SLOT_S)), now(), {}
        self.tip_turns = collections.defaultdict(asyncio.Lock)

    def new_address(self):
        self.addresses += 1
        return f"127.0.0.{self.addresses}"

    def say(self, *words):
        print(f"[{now() - self.t0:6.1f} s, slot {self.tip()}]", *words, flush=True)

    def show_nodes(self):
        for node in self.nodes[:SHOWN_NODES]:
            failures.show_logs([node.folder / "log"])
            if node.up:
                status = ["timeout", "3", self.binary, "status", "--data-dir", node.data]
                said = subprocess.run(status, capture_output=True, text=True).stdout
                print(*(it for it in said.splitlines() if "FAIL" in it), sep="\n")

    def tip(self):
        return int((now() - self.genesis_ms / 1000) / SLOT_S)

    def start_of(self, slot):
        return self.genesis_ms / 1000 + slot * SLOT_S

    def at(self, slot):
        return sleep(max(0, self.start_of(slot) - now()))

    def members(self, count, stake=lambda: 100):
        nodes = [Node(self, f"n{i}") for i in range(count)]
        (self.folder / "peers.txt").write_text(
            "".join(f"{n.key.text} {n.host}:8002 {stake()}\n" for n in nodes)
        )
        return nodes

    def schedule(self, key_of):
        self.leader = {slot: key_of(slot) for slot in range(4000)}
        write_leaders(self.folder / "schedule.json", self.leader)

    async def start(self, nodes):
        """The very first nodes get `--cold-start` if they are under two thirds of their list."""
        for n in [] if any(n.started for n in self.nodes) else nodes:
            path = getattr(n, "peers", self.folder / "peers.txt")
            lines = path.read_text().splitlines() if path.exists() else []
            listed = {line.split()[0] for line in lines if line.strip()}
            present = listed & {it.key.text for it in nodes}
            n.is_cold = n.key.text in listed and 3 * len(present) < 2 * len(listed)
        await asyncio.gather(*(n.start() for n in nodes))
        for n in nodes:
            assert await within(n.is_set_up, 30), (
                f"{n} did not become ready: {(n.folder / 'log').read_text()[-400:]}"
            )

    def rules(self, name, *rules):
        """Replaces one named table of packet filter rules."""
        text = f"table ip {name} {{}}\ndelete table ip {name}\n"
        if rules:
            text += (
                f"table ip {name} "
                f"{{ chain in {{ type filter hook input priority 0; {'; '.join(rules)}; }}; }}\n"
            )
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def way(self, left, right):
        return "ip saddr {{{}}} ip daddr {{{}}}".format(
            *tuple(",".join(getattr(n, "host", n) for n in side) for side in (left, right))
        )

    def cut(self, left, right, name="cut"):
        self.rules(name, self.way(left, right) + " drop", self.way(right, left) + " drop")

    def heal(self, name="cut"):
        self.rules(name)

    def throttle(self, nodes, rate=None, way="dst"):
        """Limits what these nodes receive, or with "src" send, together. No rate lifts the
        limit."""

        def tc(words, check=True):
            return subprocess.run(
                ["tc", *words.split()], check=check, stderr=None if check else subprocess.DEVNULL
            )

        tc("qdisc del dev lo root", False)
        if not rate:
            return
        tc("qdisc add dev lo root handle 1: htb")
        tc(f"class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 1500")
        tc("qdisc add dev lo parent 1:1 pfifo limit 30")
        for n in nodes:
            tc(f"filter add dev lo parent 1: protocol ip u32 match ip {way} {n.host}/32 flowid 1:1")

    def send(self, fragments, nodes, source="127.0.1.1"):
        if source not in self.udp:
            self.udp[source] = socket.socket(type=socket.SOCK_DGRAM)
            self.udp[source].bind((source, 0))
            self.udp[source].setblocking(False)
        for n in nodes:
            for fragment in fragments:
                with contextlib.suppress(OSError):
                    self.udp[source].sendto(fragment, (n.host, 8002))

    def block(self, slot, parent="head", **shape):
        self.head = self.signed[slot] = Block(
            self.leader[slot], slot, self.head if parent == "head" else parent, **shape
        )
        return self.head

    def lead(self, nodes, **shape):
        """One chain. Each slot is submitted to the node among `nodes` that has its leader's key,
        and skipped if there is none."""

        async def run():
            slot = self.tip()
            while True:
                slot += 1
                await self.at(slot)
                node = next((n for n in nodes if n.key is self.leader[slot] and n.up), None)
                if not node:
                    continue
                before, block = self.head, self.block(slot, **shape)
                if not all([await node.submit(one.fragments) for one in block.sets]):
                    self.head = before
                    del self.signed[slot]

        return asyncio.ensure_future(run())


def main(case):
    """Exit code: 1 if the fault is there, 0 if not, 2 if the rig itself failed."""
    if len(sys.argv) < 2:
        print(sys.modules["__main__"].__doc__)
        sys.exit(2)
    if not os.environ.get("KW_INSIDE"):
        folder = tempfile.mkdtemp()
        try:
            code = subprocess.run(
                [*UNSHARE, sys.executable, "-Bu", *sys.argv], env=os.environ | {"KW_INSIDE": folder}
            ).returncode
        finally:
            if opt("keep", 0):
                print("kept", folder)
            else:
                shutil.rmtree(folder, ignore_errors=True)
        sys.exit(code)
    net, loop = Net(Path(os.environ["KW_INSIDE"])), asyncio.new_event_loop()
    loop.set_task_factory(failures.watched_task)

    def give_up(why):
        for task in asyncio.all_tasks(loop):
            print("waiting:", task.get_coro().__qualname__, *task.get_stack(limit=1))
        net.show_nodes()
        print(why, flush=True)
        os._exit(2)

    failures.watch(give_up)
    try:
        subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
        is_faulty = bool(loop.run_until_complete(case(net)))
    except BaseException as error:
        traceback.print_exc()
        give_up(repr(error))
    exit_codes = [it.process.poll() for it in net.nodes if isinstance(it.process, subprocess.Popen)]
    if unseen := failures.unseen_failures(exit_codes + [code for _, code in net.crashes]):
        give_up(unseen[0])
    if is_faulty:
        failures.show_logs(it.folder / "log" for it in net.nodes[:SHOWN_NODES])
    print("FAULT" if is_faulty else "ok", flush=True)
    # The end of the PID namespace ends every process that was started here.
    os._exit(is_faulty)


class User(Consumer):
    """`blocks` has the first `block` or `late` of each slot, also after a move that forgets
    events."""

    async def move(self, node, forget=0):
        await self.stop()
        del self.events[max(1, len(self.events) - forget) :]
        self.blocks.clear()
        self.blocks.update(
            (e["slot"], e)
            for e in self.events
            if e["event"] == "block" or e["event"] == "late" and not self.fill
        )
        self.begin(node)

    def came(self):
        late = [e for e in self.events if e["event"] == "late"]
        return set(self.blocks) | {e["slot"] for e in late if not self.fill or e.get("maybe_had")}


def short(tail, skip=("range",)):
    return [
        (
            e["event"],
            e.get("slot", (e.get("first_slot"), e.get("last_slot"))),
            *filter(None, [e.get("reason"), e.get("kind")]),
        )
        for e in tail.events
        if e["event"] not in skip
    ]


def brief(events):
    return [
        " ".join(
            str(e[f])
            for f in ("event", "slot", "start", "set", "kind", "reason", "held", "needed")
            if f in e
        )
        for e in events
    ]


def light(net):
    net.flags |= dict(owners=1, log_limit="64MiB", memory_limit="256MiB")


def listing(net, lines, path=None):
    (path or net.folder / "peers.txt").write_text(
        "".join(f"{n.key.text} {n.host}:8002 {words}\n" for n, words in lines)
    )


def own_chain(net):
    """The settings of a node that follows the net's schedule file and the clock."""
    return dict(
        schedule=net.folder / "schedule.json", chain_version=CHAIN, genesis_unix_ms=net.genesis_ms
    )
