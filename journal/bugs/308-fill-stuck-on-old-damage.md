# 308: fill stuck on old damage

Status: open

**Found by** a model testing the newest fixes, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** A fill that got blocks from History moves to a node whose old segment of those slots is damaged.

**How it shows.** `damaged_log`, though it lacks nothing.

## The tester's record

- Trigger: a fill got 35 blocks from History for a gap of its own, and has every block. It moves to a member with one old segment cut short.
- Got: `tail --fill` exits 2 with `damaged_log`, and no new block. Right: it goes on. Control: nothing was filled: it goes on.
- Cause (from reading): crates/stream/src/cursor/moves.rs:81-86 takes every slot in `blockless` as lacking. A fill reports only the first block of each chain (fill/answers.rs `finish`), so the filled ones stay in `blockless`.
- Fix of the kind: step over, and give a `late`/`gap` with `maybe_had` for those slots (a fetch by id or History works from peers), and don't end the subscription; or have a fill clear what it gave.
- Script: filled_consumer_stuck_on_old_damage.py (control=1).

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""PYTHONPATH=faults/cluster:faults/found/disk. filled_consumer_stuck_on_old_damage.py KEELWAY [control=1]
A fill on a new node gets the blocks before that node's log from History, and so has every block. Its node is killed, and it fails over to a
member one of whose old segments is cut short. Exit 1 if it gets no new block there. control=1: its node has had all blocks, so nothing was filled."""
from disk_rig import *

async def case(net):
    keys = [Key(f"k{i}") for i in range(5)]; net.schedule(lambda s: keys[s % 5]); net.flags = dict(log_limit="8MiB", window_behind=10)
    a, b, c = nodes = net.members(3); await net.start(nodes if opt("control", 0) else [b, c]); first = net.tip() + 2
    async def chain():
        for s in range(first, 3000): await net.at(s); net.send([f for one in net.block(s).sets for f in one.fragments], [n for n in nodes if n.up])
    asyncio.ensure_future(chain()); await net.at(first + 45)
    if not a.up: await net.start([a])
    fill = Consumer(a, "--from-slot", first, fill=True); await net.at(first + 55)
    await b.stop(signal.SIGTERM); os.truncate(segments(b)[1], 8192); await net.start([b]); await sleep(2)
    had = set(range(first, net.tip() - 1)); assert had <= set(fill.blocks), fill.account(had)
    net.say("the fill has every block;", sum(not e["seq"] for e in fill.blocks.values()), "were filled"); await a.stop(); await fill.move(b); slot = net.tip() + 3
    came = await until(lambda: slot in fill.blocks, 10); net.say("new blocks come" if came else "no new block", [x[2:] for x in fill.exits]); return not came
main(case)
```
