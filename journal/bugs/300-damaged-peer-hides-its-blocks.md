# 300: damaged peer hides its blocks

Status: open

**Found by** a model checking a record of clients' requests, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** One old segment of a block's only holder is damaged.

**How it shows.** Its peers never get its sound blocks of that time, and their History says `not_found`. A fetch by id works.

## The tester's record

- Kind: lost data and a wrong answer. G4, P14, H1, D3 ("a damaged record leaves others served"), SPEC 7 (`not_found` "says that neither this log nor any peer that can be reached has the block"). Like the suspected row "a damaged checkpoint may make the node answer every survey with catching up".
- Trigger: a disk fault. Two of three members were down for 70 slots. In the third, one old segment is zeroed (or only its first 4 KiB and last 8 KiB: docs/storage.md "both its index and a head are damaged"). It starts, and says ready.
- Got: its own History gives 54 of the 70 blocks, and `damaged_log` for the 16 in that segment. Its peer gets none of the 54: a `gap` and no `late` in 60 s, and History exits with one `not_found` gap over all 70, again and again. `fetch` by id on that peer gets them at once.
- Runs: 3 of 3, and once in damaged_peer_sweep.py (how=both). Control (no damage): all 70. Single flipped bits (24 tries) cost only their own block.
- Cause: repair/src/local.rs `blocks`: any error of `held_among` for the page answers `CatchingUp`, so the peer counts as unreachable for every listing that touches the segment. Only the node's own listing (transfer/src/history/listing.rs `of_log`) steps round damage.
  By reading, with two members, or on a spare of that node, History gives `catching_up` for ever instead.
- Fix: serve peers by the same narrowing as `of_log` (list up to the damage, and go on after it), and tell the asker which slots could not be read.

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""damaged_peer_hides_its_blocks.py KEELWAY [control=1] [how=zero|ends]

Only b has the blocks of an outage of a and c. One old segment of b's log is overwritten with zeros (or with `ends` its first 4 and last 8 KiB). b starts, is ready, and its own History gives the other blocks.
History on a must give those too (H1, D3), and they must reach a's stream (G4). Control: no damage.
"""
from more_rig import *

async def case(net):
    net.flags = dict(window_behind=12, log_limit="32MiB"); nodes = a, b, c = net.members(3); keys = [Key(f"leader{i}") for i in range(3)]; net.schedule(lambda slot: keys[slot % 3]); await net.start(nodes)
    async def blocks(count, **shape):
        for _ in range(count): await net.at(slot := net.tip() + 1); net.send([f for one in net.block(slot, **shape).sets for f in one.fragments], nodes)
    user = Consumer(a); await blocks(3, sets=1); await sleep(0.3); first = max(net.signed) + 1
    for n in (a, c): await n.stop(signal.SIGTERM)
    await blocks(70, sets=8); last = max(net.signed); asyncio.ensure_future(blocks(9999, sets=1, k=1)); await sleep(7); await b.stop(signal.SIGTERM)
    files = sorted((b.data / "log").glob("*.segment")); data = bytearray(files[1].read_bytes()); used = len(data.rstrip(b"\0"))
    for x, y in [] if opt("control", 0) else [(0, used)] if opt("how", "ends") == "zero" else [(0, 4096), (used - 8192, used)]: data[x:y] = bytes(y - x)
    files[1].write_bytes(data); net.say("damaged", files[1].name, "of", len(files)); await net.start(nodes); got = {}
    for n in (b, a):
        code, lines, text = await n.command("history", first, last); got[n] = {e["slot"] for e in lines if e["event"] == "block"}
        net.say(n, "exit", code, "gives", spans(got[n]), [(e["first_slot"], e["last_slot"], e["reason"]) for e in lines if e["event"] == "gap"], text[:100])
    await until(lambda: got[b] <= set(user.blocks), opt("wait", 45))
    _, lines, _ = await a.command("history", first, last); again = {e["slot"] for e in lines if e["event"] == "block"}
    lacks = got[b] - set(user.blocks); net.say("of those that b gives:", user.account(got[b]), "; a's History now lacks", spans(got[b] - again), "; fetch by id on a exits", (await a.command("fetch", min(lacks or got[b]), net.signed[min(lacks or got[b])].id))[0])
    return got[b] - got[a] or lacks
main(case)
```
