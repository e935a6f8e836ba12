"""The nodes of one run, their settings, and the record of what their clients sent and got."""

import collections
import json
import math
import random
import shutil
from dataclasses import dataclass, field

from rigs.basics import CHAIN, now, opt
from rigs.blocks import Key
from rigs.cluster import Net, Node
from rigs.commands import run
from rigs.rpc import EPOCH, MockRpc

HOST_EPOCH = 80
# A run crosses an epoch of the RPC's, and several of the host's.
START, CHANGE = 2 * EPOCH - 100, 2 * EPOCH
LAST_SLOT = 4 * EPOCH
READ_TOKEN, HOST_TOKEN, URL_SECRET = (Key(it).text for it in ("read", "host", "url"))
API_PORT, ENTRIES_PORT = 8010, 9999
MEMORY_LIMIT = 768 << 20


@dataclass
class Disk:
    """One log, from when it was empty or rolled back."""

    # Older blocks come only as ancestors, or from History.
    first_slot: int = 0
    numbered: dict = field(default_factory=dict)
    logged_at: dict = field(default_factory=dict)
    conflicted: set = field(default_factory=set)
    epochs: set = field(default_factory=set)
    root: int = 0
    last_seq: int = 0


@dataclass
class Spell:
    """A fault, or a node's way back from one."""

    kind: str
    node: object
    began: float
    ended: float = math.inf


class Rpc(MockRpc):
    is_down = False

    def slot(self):
        return super().slot() - opt("lag", 0)

    def answer(self, method, params):
        return None if self.is_down else super().answer(method, params)


class Machine(Node):
    def __init__(self, world, name, **flags):
        super().__init__(world, name, **flags)
        self.disk, self.run, self.is_old, self.backup = Disk(), 0, False, self.folder / "backup"
        self.unanswered_since, self.acting_key = None, self.key

    async def start(self):
        self.run, self.unanswered_since = self.run + 1, now()
        if "primary" in self.flags and "entrypoint" in self.flags:
            ways_in = self.net.pair[0], self.net.voters[0]
            self.flags["entrypoint"] = [f"{it.host}:8002" for it in ways_in]
        files = self.net.folder
        return await super().start(
            self.net.old_binary if self.is_old else None,
            memory_limit=MEMORY_LIMIT,
            api_listen=f"{self.host}:{API_PORT}",
            entries_listen=f"{self.host}:{ENTRIES_PORT}",
            api_cert_file=files / "api.pem",
            api_key_file=files / "api.key",
            api_read_token_file=files / "read.token",
            api_host_token_file=files / "host.token",
        )

    def wipe(self):
        super().wipe()
        self.disk = Disk(first_slot=math.inf)

    def back_up(self):
        shutil.rmtree(self.backup, ignore_errors=True)
        run("cp", "-a", self.data, self.backup)
        self.backup_from = self.disk.first_slot

    def roll_back(self):
        self.wipe()
        run("cp", "-a", self.backup, self.data)
        self.disk.first_slot = self.backup_from


class World(Net):
    """Four members, an observer of the first two, and an observer of that one and the second."""

    def __init__(self, folder, old_binary):
        super().__init__(folder)
        self.seed, self.old_binary = opt("seed", 1), old_binary
        self.mode = opt("mode", ["mixed", "host", "rpc"][self.seed % 3])
        lengths = ["200,200", "400,200", "200,400"][self.seed // 3 % 3]
        lengths = "400,400" if self.mode == "mixed" else opt("ms", lengths)
        self.ms_before, self.ms_after = map(int, lengths.split(","))
        self.window = opt("window", 0)
        self.genesis_ms = int(1000 * now()) - START * self.ms_before
        self.versions = collections.defaultdict(list)
        # Only under Solana's rules, which come with an RPC.
        self.splices = {}
        self.spells, self.later, self.proofs = [], [], {}
        self.applied, self.broken = collections.Counter(), collections.defaultdict(list)
        self.counts = collections.Counter()
        self.voters = [Machine(self, f"n{number}") for number in range(opt("nodes", 4))]
        turns = self.random("leaders").choices(self.voters, k=LAST_SLOT)
        self.schedule(lambda slot: turns[slot // 2].key)
        self.write_secrets()
        self.flags |= dict(
            owners=1, log_limit=opt("log", "512MiB"), window_behind=self.window or None
        )
        self.rpcs = [Rpc(self), Rpc(self)] if self.mode == "rpc" else []
        self.set_up_members()
        self.set_up_observers()
        self.pair = self.set_up_spare() if opt("spare", 0) else []

    def random(self, purpose):
        return random.Random(f"{self.seed} {purpose}")

    def start_of(self, slot):
        before = min(slot, CHANGE)
        return (self.genesis_ms + before * self.ms_before + (slot - before) * self.ms_after) / 1000

    def tip(self):
        past_ms = 1000 * (now() - self.start_of(CHANGE))
        return CHANGE + int(past_ms // (self.ms_before if past_ms < 0 else self.ms_after))

    def write_secrets(self):
        for name, token in (("read.token", READ_TOKEN), ("host.token", HOST_TOKEN)):
            (self.folder / name).touch(0o600)
            (self.folder / name).write_text(token)
        request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=keelway"
        files = "-keyout", self.folder / "api.key", "-out", self.folder / "api.pem"
        run("openssl", *request.split(), "-addext", "subjectAltName=DNS:localhost", *files)

    def set_up_members(self):
        slot_ms = [self.ms_before, f"{self.ms_after}@{CHANGE}"]
        by_records = dict(schedule=None, entrypoint=[f"{n.host}:8002" for n in self.voters[:2]])
        by_rpc = dict(chain_version=None, genesis_unix_ms=None, slot_ms=slot_ms)
        flags = dict(
            mixed=dict(peers=self.folder / "list.txt"),
            host=by_records | dict(tip="host", slot_ms=self.ms_before),
            rpc=by_records | by_rpc | dict(rpc=[f"{it.url}/{URL_SECRET}" for it in self.rpcs]),
        )[self.mode]
        lines = [f"{n.key.text} {n.host}:8002 100\n" for n in self.voters]
        (self.folder / "list.txt").write_text("".join(lines))
        for number, node in enumerate(self.voters):
            node.flags |= flags | dict(identity=node.key.write(node.folder / "key.json"))
            node.flags |= dict(observers=4 if number < 2 else None)
            node.is_old = self.mode == "mixed" and number >= 2
            if opt("delegate", 0) and number != 1:
                self.delegate(node)

    def delegate(self, node):
        own, file = Key(f"{node}'s node"), node.folder / "delegation.json"
        terms = "--to", own.text, "--chain-version", CHAIN, "--last-slot", LAST_SLOT
        done = run(self.binary, "delegate", "--identity", node.flags["identity"], *terms, file)
        done.check_returncode()
        node.acting_key = own
        node.flags |= dict(identity=own.write(node.folder / "key.json"), delegation=file)

    def set_up_observers(self):
        def observer(name, upstreams):
            unset = dict(schedule=None, chain_version=None, genesis_unix_ms=None)
            named = [f"{it.key.text}@{it.host}:8002" for it in upstreams]
            node = Machine(self, name, upstream=named, observers=2, **unset)
            node.flags["identity"] = node.key.write(node.folder / "key.json")
            node.upstreams = upstreams
            return node

        first = observer("o0", self.voters[:2])
        observer("o1", [first, self.voters[1]])

    def set_up_spare(self):
        primary = self.voters[-1]
        spare = Machine(self, "spare", **primary.flags, primary=primary.key.text)
        spare.flags["identity"] = spare.key.write(spare.folder / "key.json")
        primary.flags["spares"] = spare.key.text
        return [primary, spare]

    def sources_of(self, node):
        """Those that it may catch up from. Only one of a pair is among a member's peers."""
        others = [it for it in self.voters + self.pair[1:] if it is not node]
        return getattr(node, "upstreams", others)

    def signed_as(self, slot, block_id):
        signed = self.versions.get(slot, []) + self.splices.get(slot, [])
        return next((it for it in signed if it.id == block_id), None)

    def is_honest(self, slot):
        return len(self.versions.get(slot, [])) == 1

    def troubles(self, began, ended):
        return [it for it in self.spells if it.began < ended and began < it.ended]

    def need(self, promise, holds, *about):
        self.applied[promise] += 1
        if not holds:
            words = json.dumps(about, default=str)[:600]
            self.broken[promise].append(f"at {now() - self.t0:.1f} s: {words}")
