# 316: moved consumer keeps strangers version

Status: open

**Found by** a model testing the newest fixes, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** A consumer moves between logs that hold a stranger's block and the true one in opposite order.

**How it shows.** Its last `late` is for the stranger's block.

## The tester's record

- Trigger: b logged the stranger's version and then the true one; a the reverse. A consumer has the true block from b, moves to a under the wrong schedule, gets `late` for the stranger's, and moves back to b, whose schedule is right.
- Got: no further `late`, so its last word is the stranger's block. Right: `late` with `maybe_had` for the true one. Not bug 234: b has both versions. 3 of 3. Control (same order in both logs): ok.
- Cause: crates/stream/src/cursor/refused.rs:30 and recheck.rs:51. `Refused::Range`/`Late` mean "older"/"newest" in one log, and the cursor carries them to another. Fix: on a change of log, a slot that is in either set goes into both.
- Script: moved_consumer_keeps_strangers_version.py (control=1).

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""PYTHONPATH=faults/cluster. moved_consumer_keeps_strangers_version.py KEELWAY [control=1]
Two nodes both end with the true and a stranger's version of a slot, logged in opposite order. A consumer has the true block from b, moves to a while that
has the wrong schedule, is told of the stranger's, and moves back to b. Exit 1 if its last word stays the stranger's. control=1: b logs them in a's order."""
from rig import *

async def case(net):
    stranger, true, wrong = Key("stranger"), Key("true"), net.folder / "wrong.json"; net.flags = dict(log_limit="64MiB")
    net.schedule(lambda _: stranger); (net.folder / "schedule.json").rename(wrong); net.schedule(lambda _: true)
    a, b = Node(net, "a"), Node(net, "b"); slot = net.tip(); T, S = Block(true, slot, None, sets=1, k=2), Block(stranger, slot, None, sets=1, k=2)
    async def run(n, block, send=True):
        await n.stop(signal.SIGTERM); await n.start(**({"schedule": wrong} if block is S else {})); net.send(block.sets[0].fragments * send, [n]); await sleep(1)
    for block in [T, S] if opt("control", 0) else [S, T]: await run(b, block)
    await run(b, T, False)
    c = Consumer(b); await sleep(1); assert c.blocks[slot]["id"] == T.id
    for block in T, S: await run(a, block)
    await c.move(a); await sleep(1); assert c.blocks[slot]["id"] == S.id
    await c.move(b); await run(a, T); await sleep(5)
    print([(e["node"], e["event"], {T.id: "true", S.id: "stranger"}.get(e.get("id"))) for e in c.events]); return c.blocks[slot]["id"] != T.id
main(case)
```
