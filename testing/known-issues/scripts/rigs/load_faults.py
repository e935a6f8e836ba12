"""Clusters at full load, and a checker of each consumer's record."""

import array
import collections
import contextlib
import ctypes
import os
import subprocess
import sys
import time

from rigs.load import D, Key, L, N, Net, Result, Sets, U, bg, cpus, events, opt, pin, until


def du(path):
    total = 0
    for d, _, fs in os.walk(path):
        for f in fs:
            with contextlib.suppress(OSError):
                total += os.stat(f"{d}/{f}").st_blocks * 512
    return total


def unlinked(pid):
    total = 0
    try:
        for f in os.listdir(f"/proc/{pid}/fd"):
            try:
                if os.readlink(f"/proc/{pid}/fd/{f}").endswith(
                    "(deleted)"
                ) and "memfd" not in os.readlink(f"/proc/{pid}/fd/{f}"):
                    total += os.stat(f"/proc/{pid}/fd/{f}").st_blocks * 512
            except OSError:
                pass
    except OSError:
        pass
    return total


class Cluster(Net):
    """Each node runs under a group of its own, so that a cut can name its packets."""

    def __init__(self, *a, **k):
        super().__init__(*a, **k)
        self.down, self.notes, self.stop, self.samples = set(), [], False, []
        for n in self.nodes:
            n.disk = 0
        self.nft(
            "add table inet t; add chain inet t o { type filter hook output priority 0; }; "
            "add chain inet t i { type filter hook input priority 0; }"
        ) if k.get("cuts", 1) and opt("cuts", 0) else None

    def nft(self, text):
        subprocess.run(
            ["nft", "-f", "-"], input=text.replace("; add", "\nadd"), text=True, check=True
        )

    def spawn(self, a, **k):
        if "run" in a:
            k["group"] = 5000 + int(a[a.index("--listen") + 1].split(":")[1]) - self.port
        return super().spawn(a, **k)

    def cut(self, n):
        self.nft(
            f"add table inet c{n.i}; add chain inet c{n.i} o "
            f"{{ type filter hook output priority 0; }}; add chain inet c{n.i} i "
            f"{{ type filter hook input priority 0; }}"
            f"; add rule inet c{n.i} o meta skgid {5000 + n.i} th sport != {n.port + 50} "
            f"meta mark set 7; add rule inet c{n.i} i meta mark 7 drop; add rule inet "
            f"c{n.i} i th dport {n.port} drop"
        )

    def heal(self, n):
        self.nft(f"delete table inet c{n.i}")

    def watch(self, every=1):
        def go():
            while not self.stop:
                for n in self.nodes:
                    n.rss()
                    n.disk = max(n.disk, du(n.dir) + unlinked(n.p.pid))
                time.sleep(every)

        bg(go)

    def feed(self, slots, sets, weather=False, to=None, **shape):
        """Each fragment goes to its first relay, or to a healthy node if that relay is `down`."""
        p, pool, ts = None, [], []

        def go(b):
            until(self.at(b.slot) - 0.02)
            up = [n for n in self.nodes if n.i not in self.down] or self.nodes
            b.host = up[b.slot // 4 % len(up)]
            if to:
                self.send(b, to(b), self.at(b.slot), weather=weather)
            else:
                ports = (ctypes.c_int * len(self.order))(
                    *[(n if n in up else b.host).port for n in self.order]
                )
                self.lag = max(
                    self.lag,
                    L.send_block(
                        b.buf,
                        b.n,
                        b.k,
                        b.per,
                        ports,
                        len(ports),
                        self.ends,
                        D(self.at(b.slot)),
                        D(0.4),
                        int(weather),
                        U(b.slot),
                        b.kth,
                    ),
                )
            pool.append(b.buf)
            b.buf = None

        for slot in slots:
            until(self.at(slot) - 0.8)
            if self.stop:
                break
            b = p = self.blocks[slot] = Sets(
                self.key(slot),
                slot,
                sets,
                chained=p.id if p else bytes(32),
                poff=slot - p.slot if p else 1,
                buf=pool.pop() if pool else None,
                **shape,
            )
            ts.append(bg(go, b))
        for t in ts:
            t.join()

    def record(self, tail):
        """What one consumer got, held against what was signed."""
        r = Result(
            bad=[],
            got={},
            late={},
            ended={},
            lat=collections.defaultdict(list),
            count=collections.Counter(),
            gaps=[],
            err=open(tail.path + ".err").read(),
            rc=tail.poll(),
        )
        nxt, seq, ready = {}, None, {}
        for e in events(tail):
            kind, slot = e["event"], e.get("slot")
            b = self.blocks.get(slot)
            r.count[kind + ":" + str(e.get("reason", e.get("kind", "")))] += 1
            if e["seq"] and seq and e["seq"] != seq + 1:
                r.count["seq_jump"] += 1
            seq = e["seq"] or seq
            if kind == "overload":
                r.count["lost_at_socket"] += e["lost_at_socket"]
                r.count["turned_away"] += e["turned_away"]
            if kind == "conflict" and b:
                r.bad.append(f"accused {slot}")
            if kind == "gap":
                r.gaps.append((e["first_slot"], e["last_slot"]))
                for x in range(max(e["first_slot"], self.first), e["last_slot"] + 1):
                    if x in r.ended:
                        r.bad.append(f"gap over ended {x}")
                    if x in nxt:
                        r.bad.append(f"gap over open {x}")
                    r.ended[x] = "gap"
            if (
                kind in ("range", "block", "abandoned")
                and slot in r.ended
                and not (getattr(tail, "fill", 0) and r.ended[slot] != "block")
            ):
                r.bad.append(f"{kind} after the end of {slot}")
            if kind == "abandoned":
                nxt.pop(slot, 0)
            if kind == "range" and b:
                if e["start"] != nxt.get(slot, 0):
                    r.bad.append(f"{slot}: range {e['start']} out of order")
                nxt[slot] = e["end"]
                i = b.starts.index(e["start"])
                if (e["root"], e["sha256"], e["end"]) != (
                    b.roots[32 * i : 32 * i + 32].hex(),
                    b.shas[32 * i : 32 * i + 32].hex(),
                    b.ends[i],
                ):
                    r.bad.append(f"WRONG BYTES {slot}/{i}")
                ready[slot] = max(ready.get(slot, 0), b.kth[i])
                r.lat[slot].append((e["t"] - ready[slot]) * 1000)
            if kind in ("block", "abandoned"):
                r.ended[slot] = e.get("reason", "block")
            if kind == "block" and b:
                r.got[slot] = e["t"]
                if (e["id"], nxt.pop(slot, 0), e["parent_slot"]) != (
                    b.id.hex(),
                    b.ends[-1],
                    b.parent,
                ):
                    r.bad.append(f"wrong block {slot}")
            if kind == "late" and b:
                if slot in r.late or slot in r.got or slot not in r.ended or e["id"] != b.id.hex():
                    r.bad.append(f"wrong late {slot}")
                r.late[slot] = e["t"]
        r.lacks = [x for x in self.blocks if x not in r.got and x not in r.late]
        r.unended = [x for x in r.lacks if x not in r.ended]
        return r


def p99(xs):
    return sorted(xs)[int(len(xs) * 0.99)] if xs else -1


def lone(cores=4, **k):
    net = Net(**k)
    n = net.nodes[0]
    n.cpus = cpus(0, cores)
    pin(cores)
    net.up()
    return net, n


def raw(b):
    return ctypes.string_at(b.buf, b.count * 1228)


def facts(net, n):
    return (
        f"{n.outcomes()} rss={n.rss():.0f} slow syncs {n.slow()} lag={net.lag * 1000:.0f} ms "
        f"load={os.getloadavg()[0]:.0f}"
    )


def chain(slots, sets, **shape):
    out = []
    for x in slots:
        out.append(
            Sets(
                Key("node0"),
                x,
                sets,
                chained=out[-1].id if out else bytes(32),
                poff=x - out[-1].slot if out else 1,
                **shape,
            )
        )
    return out


def planned(blocks, plan, senders=2):
    """`plan` lists (seconds into the slot, set, position) for each block alike. Returns what
    sends it, and notes when each set had k positions."""
    plan.sort()
    b = blocks[0]
    seen, got, kth = set(), [0] * b.n, [0] * b.n
    for j, (_, i, q) in enumerate(plan):
        got[i] += (i, q) not in seen
        kth[i] = j if got[i] == b.k and (i, q) not in seen else kth[i]
        seen.add((i, q))
    parts = [plan[s::senders] for s in range(senders)]
    idx = [(ctypes.c_int * len(p))(*[i * b.per + q for _, i, q in p]) for p in parts]
    due = [array.array("d", [x for x, _, _ in p]) for p in parts]
    times = {b.slot: [(D * len(d)).from_buffer_copy(d) for d in due] for b in blocks}

    def send(net, n):
        net.blocks = {b.slot: b for b in blocks}
        for t in [
            bg(
                L.send_plan,
                b.buf,
                idx[s],
                times[b.slot][s],
                N(len(idx[s])),
                *net.dest([n]),
                D(net.at(b.slot)),
            )
            for b in blocks
            for s in range(senders)
        ]:
            t.join()
        for b in blocks:
            for i in range(b.n):
                b.kth[i] = max(ts[min(kth[i] // senders, len(ts) - 1)] for ts in times[b.slot])
            net.lag = max(
                net.lag,
                *(
                    ts[j] - net.at(b.slot) - d[j]
                    for ts, d in zip(times[b.slot], due, strict=False)
                    for j in range(0, len(d), 50)
                ),
            )

    return send


def settle(net, n, most=40):
    """Waits until the consumer has had nothing for 2 s."""
    size, end = -1, time.time() + most
    while size != (size := os.path.getsize(n.tails[0].path)) and time.time() < end:
        time.sleep(2)


def verdict(net, failed, lag=0.1):
    if failed and net.lag > opt("lag", lag):
        print("the sender fell behind, so this run shows nothing")
        sys.exit(2)
    sys.exit(int(bool(failed)))
