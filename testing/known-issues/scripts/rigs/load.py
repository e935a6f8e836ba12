"""Real nodes under the fast leader of sender.c. Importing this enters new namespaces."""

import atexit
import collections
import contextlib
import ctypes
import hashlib
import json
import os
import pathlib
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rigs import failures
from rigs.basics import UNSHARE

KW_C = pathlib.Path(__file__).with_name("sender.c").read_text()

if not os.environ.get("KW_INSIDE"):  # Each run has its own loopback, mounts and processes.
    os.environ["KW_INSIDE"] = "1"
    os.execvp("unshare", [*UNSHARE, sys.executable, "-Bu", *sys.argv])

subprocess.check_call(["ip", "link", "set", "lo", "up"])

HERE = os.path.join(tempfile.gettempdir(), "load")

os.makedirs(HERE, exist_ok=True)

CPUS = sorted(os.sched_getaffinity(0))


def cpus(a, b=None):
    return ",".join(map(str, CPUS[a:b]))


def pin(a, b=None):
    os.sched_setaffinity(0, CPUS[a:b])


TOOL = HERE + "/kw-" + hashlib.sha256(KW_C.encode()).hexdigest()[:8]

if not os.path.exists(TOOL + ".so"):
    for out, more in ((".stamp", ["-DSTAMP"]), (".so", ["-shared", "-fPIC"])):
        subprocess.run(
            [
                "gcc",
                "-O3",
                "-mavx2",
                "-x",
                "c",
                "-",
                "-lcrypto",
                "-l:libsodium.so.23",
                "-o",
                f"{TOOL}{out}{os.getpid()}",
            ]
            + more,
            input=KW_C,
            text=True,
            check=True,
        )
        os.rename(f"{TOOL}{out}{os.getpid()}", TOOL + out)


def base58(raw):
    n, t = int.from_bytes(raw, "big"), ""
    while n:
        n, d = divmod(n, 58)
        t = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"[d] + t
    return "1" * (len(raw) - len(raw.lstrip(b"\0"))) + t


L = ctypes.CDLL(TOOL + ".so")

L.sink.restype = ctypes.c_long

L.send_block.restype = ctypes.c_double

U, D, N = ctypes.c_uint64, ctypes.c_double, ctypes.c_long

BIN = os.path.abspath(sys.argv[1])

OPT = dict(a.split("=", 1) for a in sys.argv[2:])


def opt(name, default):
    return type(default)(OPT.get(name, default))


def until(t):
    time.sleep(max(0, t - time.time()))


def bg(f, *a, **k):
    t = threading.Thread(target=f, args=a, kwargs=k, daemon=True)
    t.start()
    return t


NETS = iter(range(999))


class Key:
    def __init__(self, name):
        self.seed = hashlib.sha256(str(name).encode()).digest()
        pk, self.sk = ctypes.create_string_buffer(32), ctypes.create_string_buffer(64)
        L.keypair(pk, self.sk, self.seed)
        self.pk = pk.raw


LIAR = Key("liar")


class Sets:
    def __init__(
        self,
        key,
        slot,
        n,
        k=32,
        m=32,
        first=0,
        stride=None,
        pstride=None,
        chained=bytes(32),
        poff=1,
        end=True,
        seed=0,
        bad=False,
        frm=0,
        keep=None,
        buf=None,
    ):
        self.slot, self.n, self.k, self.first, self.per, self.stride = (
            slot,
            n,
            k,
            first,
            keep or k + m,
            stride or k,
        )
        self.count, self.parent = n * self.per, slot - poff
        self.buf = buf or ctypes.create_string_buffer(self.count * 1228 + 256)
        r, h = ctypes.create_string_buffer(32 * n), ctypes.create_string_buffer(32 * n)
        L.make_sets(
            key.sk,
            U(slot),
            n,
            k,
            m,
            first,
            self.stride,
            m if pstride is None else pstride,
            chained,
            poff,
            int(end),
            U(slot * 1000 + seed),
            int(bad),
            frm,
            self.per,
            self.buf,
            r,
            h,
        )
        self.roots, self.shas, self.kth = r.raw, h.raw, (D * n)()
        self.id = self.roots[-32:]
        self.chained = chained
        self.starts, self.ends, self.at, self.shapes = (
            range(first, first + n * self.stride, self.stride),
            range(first + k, first + k + n * self.stride, self.stride),
            range(0, self.count, self.per),
            [(k, m)] * n,
        )

    def frag(self, i):
        f = ctypes.string_at(ctypes.addressof(self.buf) + i * 1228, 1228)
        return f[:1203] if f[64] & 0xC0 == 0x80 else f


class Block(Sets):
    """One block of sets with these (k, m). Each set's first parity index is its set index if
    `aligned`."""

    def __init__(self, key, slot, shapes, parent=None, aligned=False):
        self.slot, self.n, self.shapes, self.parent = (
            slot,
            len(shapes),
            shapes,
            parent.slot if parent else slot - 1,
        )
        self.count = sum(k + m for k, m in shapes)
        self.buf = ctypes.create_string_buffer(self.count * 1228 + 256)
        self.kth = (D * self.n)()
        self.starts, self.ends, self.at, self.roots, self.shas, self.id = (
            [],
            [],
            [],
            b"",
            b"",
            parent.id if parent else bytes(32),
        )
        r, h, ix, px, at = ctypes.create_string_buffer(32), ctypes.create_string_buffer(32), 0, 0, 0
        for i, (k, m) in enumerate(shapes):
            L.make_set(
                key.sk,
                U(slot),
                ix,
                ix if aligned else px,
                k,
                m,
                self.id,
                slot - self.parent,
                0xC0 * (i == self.n - 1),
                U(slot * 99991 + i),
                0,
                ctypes.byref(self.buf, at * 1228),
                r,
                h,
            )
            self.starts.append(ix)
            self.ends.append(ix + k)
            self.at.append(at)
            self.roots += r.raw
            self.shas += h.raw
            self.id = r.raw
            ix += k
            px += m
            at += k + m


class Api:
    """Unary gRPC calls over a bare HTTP/2 connection."""

    def __init__(self, path):
        self.s = socket.socket(socket.AF_UNIX)
        self.s.connect(path)
        self.f, self.id, self.win, self.first = self.s.makefile("rb"), -1, 65535, 65535
        self.s.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.put(4, 0, 0, b"")
        self.own = 0
        self.get()

    def put(self, kind, flags, id, b):
        self.s.sendall(len(b).to_bytes(3, "big") + bytes([kind, flags]) + id.to_bytes(4, "big") + b)

    def get(self):
        h = self.f.read(9)
        b = self.f.read(int.from_bytes(h[:3], "big"))
        kind, flags, id = h[3], h[4], int.from_bytes(h[5:], "big")
        if kind == 4 and not flags:
            self.put(4, 1, 0, b"")
            self.first = dict(struct.iter_unpack(">HI", b)).get(4, self.first)
        if kind == 6 and not flags:
            self.put(6, 1, 0, b)
        if kind == 8 and id == 0:
            self.win += int.from_bytes(b, "big")
        if kind == 8 and id == self.id:
            self.own += int.from_bytes(b, "big")
        if kind == 0 and id == self.id:
            self.ok = True
        return id == self.id and (kind == 3 or kind in (0, 1) and flags & 1)

    def call(self, name, req):
        self.id += 2
        self.own, self.ok = self.first, False
        body = b"\0" + len(req).to_bytes(4, "big") + req
        hs = {
            ":method": "POST",
            ":scheme": "http",
            ":path": "/keelway.v1.Keelway/" + name,
            ":authority": "localhost",
            "content-type": "application/grpc",
            "te": "trailers",
        }
        self.put(
            1,
            4,
            self.id,
            b"".join(
                bytes([0, len(k)]) + k.encode() + bytes([len(v)]) + v.encode()
                for k, v in hs.items()
            ),
        )
        at = 0
        while at < len(body):
            n = min(16384, len(body) - at, self.win, self.own)
            if n <= 0:
                if self.get():
                    return self.ok
                continue
            self.put(0, int(at + n == len(body)), self.id, body[at : at + n])
            at += n
            self.win -= n
            self.own -= n
        while not self.get():
            pass
        return self.ok


def each(f, xs):
    return list(ThreadPoolExecutor(len(os.sched_getaffinity(0))).map(f, xs))


def third(slots):
    return [x for x in slots if x // 4 % 3 == 2]


class Node:
    def __init__(self, net, i):
        self.net, self.i, self.key, self.port = net, i, Key(f"node{i}"), net.port + i
        self.dir, self.p, self.tails, self.env, self.args, self.ip, self.peak = (
            f"{net.dir}/n{i}",
            None,
            [],
            {},
            [],
            "127.0.0.1",
            0,
        )
        self.ident = f"{net.dir}/id{i}.json"
        json.dump(list(self.key.seed + self.key.pk), open(self.ident, "w"))
        os.chmod(self.ident, 0o600)
        self.sock, self.peers = f"{net.dir}/api{i}.sock", net.dir + "/peers.txt"

    def start(self):
        n = self.net
        a = (
            [
                BIN,
                "run",
                "--listen",
                f"{self.ip}:{self.port}",
                "--schedule",
                n.dir + "/schedule.json",
                "--chain-version",
                "4242",
                "--genesis-unix-ms",
                str(int(n.genesis * 1000)),
                "--data-dir",
                self.dir,
                "--api-socket",
                self.sock,
            ]
            + n.args
            + self.args
        )
        if n.cluster:
            a += ["--identity", self.ident, "--peers", self.peers]
        if getattr(self, "cpus", None):
            a = ["taskset", "-c", self.cpus] + a
        self.p = n.spawn(
            a, stderr=open(f"{n.dir}/n{self.i}.log", "a"), env={**os.environ, **self.env}
        )
        return self

    def rss(self):
        with contextlib.suppress(Exception):
            self.peak = max(
                self.peak,
                int(
                    [line for line in open(f"/proc/{self.p.pid}/status") if "VmHWM" in line][
                        0
                    ].split()[1]
                )
                / 1024,
            )
        return self.peak

    def cpu(self):
        f = open(f"/proc/{self.p.pid}/stat").read().split()
        return (int(f[13]) + int(f[14])) / 100

    def threads(self):
        t = collections.Counter()
        for x in os.listdir(f"/proc/{self.p.pid}/task"):
            f = open(f"/proc/{self.p.pid}/task/{x}/stat").read().split()
            t[f[1].strip("()").rstrip("-0123456789")] += (int(f[13]) + int(f[14])) / 100
        return {k: round(v, 1) for k, v in t.items() if v > 0.05}

    def outcomes(self):
        return {
            k[23:-2]: int(v)
            for k, v in self.metrics().items()
            if k.startswith("packets_total") and v
        }

    def slow(self, h="sync"):
        m = self.metrics()
        count = m[h + "_seconds_count"]
        buckets = {k: v for k, v in m.items() if k.startswith(h + "_seconds_bucket")}
        quick = max(v for k, v in buckets.items() if float(k.split('"')[1]) <= 0.05)
        return f"{count - quick:.0f}/{count:.0f}"

    def kill(self, sig=signal.SIGKILL):
        self.rss()
        self.p.send_signal(sig)
        self.p.wait()

    def wipe(self):
        shutil.rmtree(self.dir)

    def cli(self, *a):
        return subprocess.run(
            [BIN, *a, "--api-socket", self.sock], capture_output=True, text=True, timeout=60
        )

    def metrics(self):
        import urllib.request

        t = (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://127.0.0.1:{self.port + 50}/metrics", timeout=5)
            .read()
            .decode()
        )
        return {
            line.split()[0][8:]: float(line.split()[1])
            for line in t.splitlines()
            if line and line[0] != "#"
        }

    def ready(self, limit=120):
        t = time.time()
        while time.time() - t < limit:
            try:
                if self.metrics()["ready"]:
                    return time.time() - t
            except Exception:
                assert self.p.poll() is None, open(f"{self.net.dir}/n{self.i}.log").read()
            time.sleep(0.05)

    def tail(self, *a, command="tail"):
        path = f"{self.net.dir}/tail{self.i}-{len(self.tails)}"
        if opt("bare", 0):
            p = self.net.spawn([TOOL + ".stamp", self.sock], stdout=open(path, "w"))
            p.path = path
            self.tails.append(p)
            return p
        p = self.net.spawn(
            [BIN, command, "--json", "--api-socket", self.sock, *a],
            stdout=subprocess.PIPE,
            stderr=open(path + ".err", "w"),
        )
        self.net.spawn([TOOL + ".stamp"], stdin=p.stdout, stdout=open(path, "w"))
        p.stdout.close()
        p.path = path
        self.tails.append(p)
        return p


def events(*tails):
    for p in tails:
        for line in open(p.path):
            if line.endswith("}\n"):
                t, j = line.split(" ", 1)
                e = json.loads(j)
                e["t"] = float(t)
                yield e


class Net:
    """Slot `first` begins `lead_in` seconds from now. `liar` holds the slots in `bad`; nodes
    lead the rest, four slots at a time."""

    def __init__(
        self,
        nodes=1,
        port=12000,
        args=(),
        bad=(),
        stakes=None,
        lead_in=3,
        cluster=None,
        first=1000,
        epoch=3000,
        others=(),
        liar=None,
    ):
        self.port, self.procs, self.first, self.blocks, self.lag = (
            opt("port", port),
            [],
            first,
            {},
            0,
        )
        self.others = list(others)
        self.dir = f"{HERE}/net-{os.getpid()}-{next(NETS)}"
        os.makedirs(self.dir)
        atexit.register(self.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        self.genesis = round(time.time() + lead_in - first * 0.4, 3)
        self.args = list(args) + opt("node", "").split()
        self.bad, self.liar = set(bad), liar or LIAR
        self.cluster = nodes > 1 if cluster is None else cluster
        self.nodes = [Node(self, i) for i in range(nodes)]
        self.stakes = stakes or [100] * nodes
        for n in self.nodes:
            n.args = ["--metrics", f"127.0.0.1:{n.port + 50}"]
        names = {}
        json.dump(
            {
                "epoch": 0,
                "leaderScheduleEntries": [
                    {
                        "slot": x,
                        "leader": names.get(self.key(x))
                        or names.setdefault(self.key(x), base58(self.key(x).pk)),
                    }
                    for x in range(epoch)
                ],
            },
            open(self.dir + "/schedule.json", "w"),
        )
        self.write_peers(self.dir + "/peers.txt")
        self.order = sorted(self.nodes, key=lambda n: n.key.pk)
        total, acc, ends = sum(self.stakes), 0, []
        for n in self.order:
            acc += self.stakes[n.i]
            ends.append(acc * 2**48 // total)
        self.ends = (U * nodes)(*ends)

    def write_peers(self, path, port=lambda n: n.port):
        open(path, "w").write(
            "".join(
                (
                    f"{base58(n.key.pk)} {n.ip}:{port(n)} "
                    f"{self.stakes[n.i]}{getattr(n, 'upload', '')}\n"
                )
                for n in self.nodes
            )
            + "".join(line + "\n" for line in self.others)
        )

    def key(self, slot):
        return self.liar if slot in self.bad else self.nodes[slot // 4 % len(self.nodes)].key

    def at(self, slot):
        return self.genesis + slot * 0.4

    def tip(self):
        return int((time.time() - self.genesis) / 0.4)

    def spawn(self, a, **k):
        p = subprocess.Popen(a, **k)
        self.procs.append(p)
        return p

    def close(self):
        if unseen := failures.unseen_failures(p.poll() for p in self.procs):
            give_up(unseen[0])
        for p in self.procs:
            if p.poll() is None:
                p.kill()
        for p in self.procs:
            p.wait()
        self.procs = []
        if not opt("keep", 0):
            shutil.rmtree(self.dir, ignore_errors=True)

    def up(self):
        for n in self.nodes:
            n.start()
        for n in self.nodes:
            n.ready()
            n.tail()

    def dest(self, to):
        """`to` is a list of nodes that each get everything, or "tree" for each fragment's first
        relay."""
        ns = self.order if to == "tree" else to
        return (
            (ctypes.c_int * len(ns))(*[n.port for n in ns]),
            len(ns),
            self.ends if to == "tree" else None,
        )

    def send(self, b, to, t0=None, dur=0.4, weather=False):
        if isinstance(to, Node):
            return self.submit(b, to, t0 or time.time(), dur)
        self.lag = max(
            self.lag,
            L.send_block(
                b.buf,
                b.n,
                b.k,
                b.per,
                *self.dest(to),
                D(t0 or time.time()),
                D(dur),
                int(weather),
                U(b.slot),
                b.kth,
            ),
        )

    def submit(self, b, node, t0, dur):
        """As a leader's host does: SubmitFragments on its own node, which sends each fragment
        into the tree."""
        api, step = Api(node.sock), max(1, b.n // 40)
        for i in range(0, b.n, step):
            j = min(b.n, i + step)
            req = b"".join(
                bytes([10, len(f) & 127 | 128, len(f) >> 7]) + f
                for f in map(b.frag, range(i * b.per, j * b.per))
            )
            until(t0 + dur * i / b.n)
            t = time.time()
            self.lag = max(self.lag, t - t0 - dur * i / b.n)
            for x in range(i, j):
                b.kth[x] = t
            api.call("SubmitFragments", req)
        api.s.close()

    def plan(self, b, plan, to, t0):
        """`plan` lists (seconds after t0, set, position)."""
        plan = sorted(plan)
        n = len(plan)
        idx, t = (
            (ctypes.c_int * n)(*[b.at[i] + p for _, i, p in plan]),
            (D * n)(*[x for x, _, _ in plan]),
        )
        L.send_plan(b.buf, idx, t, N(n), *self.dest(to), D(t0))
        got = [0] * b.n
        for (due, i, _), x in zip(plan, t, strict=False):
            got[i] += 1
            self.lag = max(self.lag, x - t0 - due)
            if got[i] == b.shapes[i][0]:
                b.kth[i] = x

    def lead_plans(self, slots, shapes, plan, to, late=0, **kw):
        """Honest blocks of any shapes. `plan(block)` says when each fragment leaves."""
        p, ts = None, []
        for slot in slots:
            if slot in self.bad:
                continue
            until(self.at(slot) - 0.3)
            b = p = self.blocks[slot] = Block(self.key(slot), slot, shapes(slot), p, **kw)
            ts.append(bg(self.plan, b, plan(b), to, self.at(slot) + late))
        for t in ts:
            t.join()

    def blast(self, bs, to, t0, rate, total=None):
        if len(bs) == 1:
            return bg(
                L.blast,
                bs[0].buf,
                N(bs[0].count),
                N(total or bs[0].count),
                *self.dest(to),
                D(t0),
                D(rate),
            )
        buf = b"".join(ctypes.string_at(b.buf, b.count * 1228) for b in bs)
        n = len(buf) // 1228
        return bg(L.blast, buf, N(n), N(total or n), *self.dest(to), D(t0), D(rate))

    def bogus(self, to, t0, t1, rate=50000, size=0):
        return bg(
            L.bogus,
            Sets(self.liar, 5, 1).frag(0) + bytes(25),
            *self.dest(to)[:2],
            D(self.genesis),
            D(t0),
            D(t1),
            D(rate),
            size,
        )

    def lead(
        self, slots, sets, to, weather=False, fork=lambda slot: 0, parent=None, late=0, **shape
    ):
        """Honest blocks, each on the last honest block of its fork. 1298 sets are 40 MB. Returns
        when all are sent."""
        last, _prev, pool, ts = {0: parent}, None, [], []

        def go(b, dest):
            self.send(b, dest, self.at(b.slot) + late, weather=weather)
            pool.append(b.buf)
            b.buf = None

        for slot in slots:
            if slot in self.bad:
                continue
            until(self.at(slot) + late - 0.8)
            f = fork(slot)
            p = last.get(f) or last.get(0)
            b = last[f] = self.blocks[slot] = Sets(
                self.key(slot),
                slot,
                sets,
                chained=p.id if p else bytes(32),
                poff=slot - p.slot if p else 1,
                buf=pool.pop() if pool else None,
                **shape,
            )
            ts.append(bg(go, b, to(slot) if callable(to) else to))
        for t in ts:
            t.join()

    def check(self, *tails, slots=None):
        """Holds one consumer's record against what honest leaders sent."""
        nxt, ended, bad, lat, ready, count, gaps, conflicts, seq = (
            {},
            {},
            [],
            [],
            {},
            collections.Counter(),
            [],
            [],
            None,
        )
        for e in events(*tails):
            kind, slot = e["event"], e.get("slot")
            b = self.blocks.get(slot)
            count[kind + ":" + str(e.get("reason", e.get("kind", "")))] += 1
            if e["seq"] and seq and e["seq"] != seq + 1:
                count["seq_jump"] += 1
            seq = e["seq"] or seq
            count["longest_cursor"] = max(count["longest_cursor"], e["cursor"])
            if kind == "gap":
                gaps.append((e["first_slot"], e["last_slot"]))
            if kind == "overload":
                count["lost_at_socket"] += e["lost_at_socket"]
                count["turned_away"] += e["turned_away"]
            if kind == "drop" and b:
                count["honest_drop"] += 1
            if kind == "conflict":
                if e["proof"]:
                    conflicts.append(e)
                if b:
                    bad.append(f"honest slot {slot} accused of {e['kind']}")
            if kind in ("range", "block", "abandoned") and slot in ended:
                bad.append(f"{kind} after the end of {slot}")
            if kind == "range":
                if e["start"] != nxt.get(slot, 0):
                    bad.append(f"slot {slot}: range {e['start']} out of order")
                nxt[slot] = e["end"]
                if b:
                    i = b.starts.index(e["start"])
                    if "root" in e and (e["root"], e["sha256"], e["end"]) != (
                        b.roots[32 * i : 32 * i + 32].hex(),
                        b.shas[32 * i : 32 * i + 32].hex(),
                        b.ends[i],
                    ):
                        bad.append(f"WRONG BYTES {slot}/{i}")
                    ready[slot] = max(ready.get(slot, 0), b.kth[i])
                    if slots is None or slot in slots:
                        lat.append((e["t"] - ready[slot]) * 1000)
            if kind in ("block", "abandoned"):
                ended[slot] = e.get("reason", "block")
            if (
                kind == "block"
                and b
                and "id" in e
                and (e["id"], nxt.get(slot), e["parent_slot"]) != (b.id.hex(), b.ends[-1], b.parent)
            ):
                bad.append(f"wrong block {slot}")
        want = [x for x in self.blocks if slots is None or x in slots]
        missing = [x for x in want if ended.get(x) != "block"]
        lat += [float("inf")] * sum(
            sum(a >= nxt.get(x, 0) for a in self.blocks[x].starts) for x in missing
        )
        lat.sort()

        def q(p):
            return round(lat[min(len(lat) - 1, int(len(lat) * p))], 1) if lat else None

        silent = [
            x
            for x in missing
            if x not in ended and x not in nxt and not any(a <= x <= z for a, z in gaps)
        ]
        return Result(
            bad=bad,
            blocks=len(want),
            missing=missing,
            silent=silent,
            gaps=gaps,
            p50=q(0.5),
            p99=q(0.99),
            max=q(1),
            count=dict(count),
            ended=ended,
            conflicts=conflicts,
            open=[x for x in nxt if x not in ended],
        )


def runs(xs):
    out = []
    for x in sorted(xs):
        if out and out[-1][1] == x - 1:
            out[-1][1] = x
        else:
            out.append([x, x])
    return ",".join(f"{a}-{b}" if a != b else str(a) for a, b in out)


class Result:
    def __init__(self, **k):
        self.__dict__ = k

    def __str__(self):
        return (
            f"violations={self.bad[:3]} blocks={self.blocks - len(self.missing)}/{self.blocks} "
            f"missing=[{runs(self.missing)}] gaps={self.gaps[:4]} silent=[{runs(self.silent)}] "
            f"ms p50={self.p50} p99={self.p99} max={self.max} {self.count}"
        )


def give_up(why):
    failures.show_logs(pathlib.Path(HERE).glob(f"net-{os.getpid()}-*/n[0-5].log"))
    print(why, flush=True)
    # The end of the PID namespace ends the nodes.
    for folder in pathlib.Path(HERE).glob(f"net-{os.getpid()}-*"):
        shutil.rmtree(folder, ignore_errors=True)
    os._exit(2)


def crashed(kind, error, stack):
    sys.__excepthook__(kind, error, stack)
    give_up(repr(error))


sys.excepthook = crashed
failures.watch(give_up)


def against_control(common, control, case):
    """Runs this script twice: the control, which must pass, and then the case."""
    if "role" in OPT:
        return

    def go(role, more):
        return subprocess.call(
            [
                sys.executable,
                sys.argv[0],
                BIN,
                "role=" + role,
                *common.split(),
                *more.split(),
                *sys.argv[2:],
            ]
        )

    if go("control", control):
        print("the control fails too, so this run shows nothing")
        sys.exit(2)
    sys.exit(go("case", case))
