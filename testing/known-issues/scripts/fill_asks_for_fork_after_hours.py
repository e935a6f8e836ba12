"""One member alone holds an old fork block, and is cut off. The chain skips SKIPS single slots
above that block. A new member's `tail --fill` asks for all of it, and History passes over the
fork's slot. The cut heals.

Exit 1 if the consumer lacks the block WAIT seconds later, though History gives it. speed=N runs
the monotonic clock of that `tail` alone N times as fast, to measure waits of hours. control=1
has no skipped slots.

Options: skips=36 wait=100 speed=1
"""

import subprocess

from rigs.basics import now, opt, sleep, until, within
from rigs.blocks import Block
from rigs.chains import TINY, chain, leaders, send
from rigs.cluster import User, main
from rigs.overrides import Own

FAST = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/epoll.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *t) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real)
    real = dlsym(RTLD_NEXT, "clock_gettime");
  int code = real(id, t);
  if (!code && id == CLOCK_MONOTONIC) {
    long long ns = (long long)t->tv_nsec * SPEED;
    t->tv_sec = t->tv_sec * SPEED + ns / 1000000000;
    t->tv_nsec = ns % 1000000000;
  }
  return code;
}
int epoll_wait(int fd, struct epoll_event *events, int most, int ms) {
  return epoll_pwait(fd, events, most, ms > 0 ? (ms + SPEED - 1) / SPEED : ms, 0);
}
"""


async def case(net):
    skips, speed = 0 if opt("control", 0) else opt("skips", 36), opt("speed", 1)
    net.flags = dict(log_limit="64MiB", owners=1)
    new, b, c, holder = net.members(4)
    new.flags["window_behind"] = 10
    leaders(net)
    await net.start([b, c, holder, new])
    await new.stop()
    new.wipe()
    net.cut([holder], [new, b, c])
    first = net.tip() - 110
    base = net.block(first, **TINY)
    send(net, base, [b, c, holder])
    fork = Block(net.leader[first + 1], first + 1, base, **TINY)
    send(net, fork, [holder])
    skipped = {first + 3 + 2 * n for n in range(skips)}
    for slot in range(first + 2, net.tip() + 1):
        if slot not in skipped:
            send(net, net.block(slot, **TINY), [b, c])
    live = chain(net, [new, b, c])
    await new.start()
    await until(new.ready, 45)
    if speed > 1:
        subprocess.run(
            [
                "cc",
                "-shared",
                "-fPIC",
                f"-DSPEED={speed}",
                "-xc",
                "-",
                "-o",
                net.folder / "fast.so",
                "-ldl",
            ],
            input=FAST,
            text=True,
            check=True,
        )
        script = net.folder / "fast"
        script.write_text(
            f'#!/bin/sh\n[ "$1" = tail ] && export LD_PRELOAD={net.folder}/fast.so\nexec '
            f'{net.binary} "$@"\n'
        )
        script.chmod(0o755)
        new.net = Own(net, str(script))
    old = set(net.signed)
    tail = User(new, "--from-slot", first, fill=True)
    assert await within(lambda: old <= set(tail.blocks) and fork.slot in tail.gaps(), 30), (
        tail.account(old)
    )
    assert fork.slot not in tail.blocks
    await sleep(1)
    net.heal()
    healed = now()

    async def is_there():
        return any(
            line.get("id") == fork.id
            for line in (await new.command("history", fork.slot, fork.slot))[1]
        )

    for _ in range(40):
        if await is_there():
            break
        await sleep(0.5)
    else:
        raise AssertionError("History never gave the block")
    net.say(f"History gives the block {now() - healed:.1f} s after the heal")
    live.cancel()
    came = await within(lambda: fork.slot in tail.blocks, opt("wait", 100) - (now() - healed))
    net.say(
        f"{skips} skipped slots: the fill",
        "gave it" if came else "still lacks it",
        f"{(now() - healed) * speed:.0f} s after the heal, by its own clock",
        tail.exits,
    )
    return not came


main(case)
