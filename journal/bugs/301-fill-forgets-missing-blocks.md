# 301: fill forgets missing blocks

Status: open

**Found by** a model testing the newest fixes, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** A fork passes over blocks whose holder is down and over 96 later slots are skipped, or an outage has over 512 missing runs.

**How it shows.** A fill never gives some of those blocks. History does.

## The tester's record

- Trigger: no liar. A fill resumes on a wiped node. Blocks 1040-1044 are only on a member that is down; 1045 is a fork on 1039; 1046 builds on 1044. Over 96 later slots of the outage are skipped. History names 1040-1044 in a gap. The holder comes back.
- Got: the fill gives 1044 and never 1040-1043 (70 s; History on the same node gives all five). Right: all five; docs/consuming.md says that a running client keeps 32,768 runs that History names.
- Control: no fork block: all five in 0.4 s. after=100 (few skipped slots): ok. 0.5.0: ok.
- Cause: crates/client/src/fill/answers.rs:73-79. In a look, any block's link moves the slots under it to `unlikely`, with no History verdict. `unlikely` keeps 96 runs, lowest out first (wanted.rs `excess`), so skipped slots push the real ones out. Only the direct parent is saved. When 1044 comes later, its parent is no longer wanted (`note_parent`). One lying leader's far parent does the same to every run.
- Fix of the kind: when a named parent can't be had, move the wanted slots below it back to missing/unasked; and want again any parent of a given block that was ended without a block.
- Script: fill_forgets_blocks_under_fork.py (control=1).
- Same kind, second route (the fix af01c00 saves only the direct parent): with over 512 missing runs of two blocks in the outage, and no fork or skip, the look splits `unasked` past its 512 runs and the lowest are forgotten unasked. 89 of 1,200 blocks never came. 400 runs: ok. Script: fill_forgets_past_512_runs.py.

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""PYTHONPATH=faults/cluster. fill_forgets_blocks_under_fork.py KEELWAY [control=1] [after=330] [patience=70]
Three members. A fill resumes on a wiped node after an outage. Five blocks of the main chain are only on a member that is down, and one honest
fork block passes over them. One later slot in three is skipped. History names the five in a gap. Then their holder comes back.
Exit 1 if the fill never gives them, though History on its node does. control=1 leaves the fork block out."""
from rig import *

async def case(net):
    keys = [Key(f"k{i}") for i in range(7)]; net.schedule(lambda s: keys[s % 7]); net.flags = dict(tip="host", window_behind=20, log_limit="256MiB", owners=1)
    a, b, c = nodes = net.members(3); tip = [1000]
    async def host(n):
        while True:
            if n.up: await n.set_tip(tip[0])
            await sleep(0.1)
    [asyncio.ensure_future(host(n)) for n in nodes]; await net.start(nodes)
    async def lead(slot, to, **more):
        tip[0] = slot; await asyncio.gather(*(n.set_tip(slot) for n in to)); block = net.block(slot, sets=1, k=2, **more); net.send(block.sets[0].fragments, to); await sleep(0.01); return block
    fill = Consumer(a, "--from-slot", 1000, fill=True)
    for s in range(1000, 1031):
        if s % 5 != 3: await lead(s, nodes)
    assert await until(lambda: 1030 in fill.blocks, 10); await fill.stop(); await a.stop(); a.wipe()
    for s in range(1031, 1040): base = await lead(s, [b, c])
    await sleep(1); net.cut([b], [c]); rare = range(1040, 1045)
    for s in rare: head = await lead(s, [c])
    await sleep(1); await c.stop(signal.SIGTERM); net.heal()
    if not opt("control", 0): await lead(1045, [b], parent=base); net.head = head
    for s in range(1046, 1046 + opt("after", 330)):
        if s % 3: await lead(s, [b])
    last = s = tip[0]
    async def chain():
        while True: await sleep(0.4); await lead(tip[0] + 1, [n for n in nodes if n.up])
    asyncio.ensure_future(chain()); await net.start([a]); fill.begin(a); others = {s for s in net.signed if s <= last} - set(rare)
    assert await until(lambda: others <= set(fill.blocks), 90), fill.account(others); await sleep(10)
    _, lines, _ = await a.command("history", 1039, 1046); net.say("with the holder down, History says:", [(l["event"], l.get("slot") or (l["first_slot"], l["last_slot"])) for l in lines])
    await net.start([c]); net.say("the holder is back"); await until(lambda: set(rare) <= set(fill.blocks), opt("patience", 70))
    code, lines, _ = await a.command("history", 1040, 1044); assert code == 0 and len(lines) == 5 and not fill.exits, (code, lines, fill.exits)
    net.say("History gives all five.", fill.account(rare)); return not set(rare) <= set(fill.blocks)
main(case)
```

```python
"""PYTHONPATH=faults/cluster. fill_forgets_past_512_runs.py KEELWAY [runs=600] [patience=70] [control=1]
As fill_forgets_blocks_under_fork.py, with no fork and no skipped slot in the outage: of each three blocks, two are only on a member that is down.
Exit 1 if the fill never gives some of them after it is back, though History does. control=1 has 400 such runs."""
from rig import *

async def case(net):
    keys = [Key(f"k{i}") for i in range(7)]; net.schedule(lambda s: keys[s % 7]); net.flags = dict(tip="host", window_behind=20, log_limit="256MiB", owners=1)
    a, b, c = nodes = net.members(3); tip = [1000]
    async def host(n):
        while True:
            if n.up: await n.set_tip(tip[0])
            await sleep(0.1)
    [asyncio.ensure_future(host(n)) for n in nodes]; await net.start(nodes)
    async def lead(slot, to, **more):
        tip[0] = slot; await asyncio.gather(*(n.set_tip(slot) for n in to)); block = net.block(slot, sets=1, k=2, **more); net.send(block.sets[0].fragments, to); await sleep(0.01); return block
    fill = Consumer(a, "--from-slot", 1000, fill=True)
    for s in range(1000, 1031):
        if s % 5 != 3: await lead(s, nodes)
    assert await until(lambda: 1030 in fill.blocks, 10); await fill.stop(); await a.stop(); a.wipe()
    for s in range(1031, 1040): base = await lead(s, [b, c])
    await sleep(1); net.cut([b], [c]); rare, end = [], 1040 + 3 * opt("runs", 400 if opt("control", 0) else 600)
    for s in range(1040, end):
        if (s - 1040) % 3 < 2: rare.append(s)
        await lead(s, [c] if s in rare else [b, c])
    await sleep(1); await c.stop(signal.SIGTERM); net.heal()
    for s in range(end, end + 60): await lead(s, [b])
    last = s = tip[0]
    async def chain():
        while True: await sleep(0.4); await lead(tip[0] + 1, [n for n in nodes if n.up])
    asyncio.ensure_future(chain()); await net.start([a]); fill.begin(a); others = {s for s in net.signed if s <= last} - set(rare)
    assert await until(lambda: others <= set(fill.blocks), 90), fill.account(others); await sleep(opt('away', 10))
    _, lines, _ = await a.command("history", 1039, 1046); net.say("with the holder down, History says:", [(l["event"], l.get("slot") or (l["first_slot"], l["last_slot"])) for l in lines])
    await net.start([c]); net.say("the holder is back"); await until(lambda: set(rare) <= set(fill.blocks), opt("patience", 70))
    code, lines, _ = await a.command("history", 1040, end - 1); assert code == 0 and len(lines) == end - 1040 and not fill.exits, (code, lines, fill.exits)
    net.say("History gives all.", fill.account(rare)[:200]); return not set(rare) <= set(fill.blocks)
main(case)
```
