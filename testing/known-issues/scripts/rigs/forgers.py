"""A lone node under a light honest load, and forgers. Node and senders share three cores."""

import ctypes
import itertools
import sys
import time

from rigs.load import D, Key, L, N, Net, Sets, bg, events, opt, pin, runs
from rigs.udp import udp_counts

FIRST, WIDTH = 1000, 1228
SEEDS = itertools.count()


def start(lead_in=4, **settings):
    pin(0, opt("cores", 3))
    net = Net(lead_in=lead_in, **settings)
    net.up()
    assert time.time() < net.at(FIRST) - 1, "the start took too long"
    return net, net.nodes[0]


def forge(net, t0, t1, rate, group=1, repeats=1, slots=range(-140, 10), varies=False):
    """A forger that hears nothing, as the `Forger` of sender.c. `slots` count from the tip."""
    how = (ctypes.c_int * 6)(group, repeats, slots.start, len(slots), varies, next(SEEDS))
    model, times = Sets(Key("forger"), 5, 1).frag(0) + bytes(25), (net.genesis, t0, t1, rate)
    return bg(L.forge, model, *net.dest(net.nodes)[:2], *map(D, times), how)


def repeat(net, packets, t0, rate, total=None):
    """Sends these packets in turn, once each or until `total` have left."""
    joined, count = b"".join(it.ljust(WIDTH, b"\0") for it in packets), len(packets)
    return bg(L.blast, joined, N(count), N(total or count), *net.dest(net.nodes), D(t0), D(rate))


def lead(net, blocks, positions=None):
    """Spreads each block's sets over its slot. A set comes at once, whole or as these positions."""
    net.blocks |= {it.slot: it for it in blocks}

    def send():
        for it in blocks:
            chosen = positions or range(it.per)
            plan = [(0.4 * n / it.n, n, position) for n in range(it.n) for position in chosen]
            net.plan(it, plan, net.nodes, net.at(it.slot))

    return bg(send)


def slots_with(node, kind, wanted, seconds=3):
    """The slots of which the consumer has such an event, once it has the wanted or time is up."""
    deadline = time.time() + seconds
    while True:
        got = {it["slot"] for it in events(node.tails[0]) if it["event"] == kind}
        if got >= set(wanted) or time.time() > deadline:
            return got
        time.sleep(0.1)


def judge(net, senders, kind="block", slots=None, may_overflow=False):
    """Exits with 1 if one of these slots, or else of the honest blocks, gets no such event."""
    for sender in senders:
        sender.join()
    node, slots = net.nodes[0], slots or net.blocks
    lost = set(slots) - slots_with(node, kind, slots)
    overflowed = udp_counts()["RcvbufErrors"]
    print(f"no `{kind}` in {len(lost)} of {len(slots)} slots: {runs(lost)}")
    print(f"{node.cpu():.1f} s of CPU; {overflowed} found a socket full;", node.outcomes())
    assert may_overflow or not (lost and overflowed), "the node was outrun, which shows nothing"
    sys.exit(int(bool(lost)))
