# 305: live consumer gets no late

Status: open

**Found by** a model checking a record of clients' requests, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** A consumer starts live after a slot's `gap`, and that block is logged later.

**How it shows.** It gets no event for the block.

## The tester's record

- Kind: lost data (to that stream), broken promise. SPEC 4 (a live start "gives the open slots and every block that is logged later"; timeouts "never decide whether it comes"), E6, keelway.proto `live` ("What is logged from now on"),
  docs/consuming.md ("the node may later fetch a block that is older than your first one. You then get a `gap` ... and then that block").
- Trigger: an ordinary fault. The only holder of block S is down, and the node logs a `gap` for S. A consumer starts `--live`, with or without `--fill`. The holder returns, and the node logs `late` for S.
- Got: no event for S, though every block that the consumer has descends from it. History at its start could not give S either, so a host that does "live, then History for the past" is never told. Right: a `gap` of its own and then `late`, as for other old slots.
- Runs: 3 of 3, and random seed 505 (5 blocks). Control (it starts before the timer has run out): `gap`, `late`.
- Cause: stream/src/cursor/blockless.rs `wants_block` gives `None` for all of `before_start`, and start.rs `at_live` puts there the slots that ended without a block, too. It looks deliberate, but no document says so. By reading, `oldest` does the same for a slot whose `gap` was trimmed.
- Fix: a `Late` record that is logged after the start is news by definition. Give a `gap` for the slot (and `unnamed_above`), then the `late`.

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""live_gets_no_late.py KEELWAY [control=1]

Node a has logged a `gap` for slot S, whose only holder is down. A consumer then starts `--live --fill` on a. The holder comes back, and a logs S as `late`.
SPEC 4: a live start gives "every block that is logged later". Control: the consumer starts before the gap.
"""
from more_rig import *

async def case(net):
    net.flags = dict(window_behind=12); nodes = a, b, c = net.members(3); keys = [Key(f"leader{i}") for i in range(3)]; net.schedule(lambda slot: keys[slot % 3]); await net.start(nodes)
    async def blocks(count, to):
        for _ in range(count): await net.at(slot := net.tip() + 1); net.send([f for one in net.block(slot, sets=1).sets for f in one.fragments], to)
        return slot
    log = Consumer(a, name="log"); await blocks(3, nodes); live = lambda: [Consumer(a, "--live", fill=fill) for fill in (False, True)]
    if opt("control", 0): users = live(); await sleep(0.5)
    net.cut([c], [a, b]); slot = await blocks(1, [c]); await sleep(0.3); await c.stop(signal.SIGTERM); net.heal()
    chain = asyncio.ensure_future(blocks(999, nodes)); assert await until(lambda: slot in log.gaps(), 20)
    if not opt("control", 0): users = live()
    await sleep(2); await c.start(); assert await until(lambda: slot in log.blocks, 40); await sleep(4)
    for user in [log, *users]: print(user.name, f"has {len(user.blocks)} blocks; of slot {slot}:", [e["event"] for e in user.events if e.get("slot", e.get("last_slot")) == slot])
    return any(slot not in user.blocks for user in users)
main(case)
```
