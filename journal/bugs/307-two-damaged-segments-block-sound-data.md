# 307: two damaged segments block sound data

Status: open

**Found by** a model testing upgrades and the operator's tools, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** Two neighbouring old segments are damaged, as by unpacking a backup over the folder.

**How it shows.** `damaged_log` for sound recent blocks and cursors.

## The tester's record

- Trigger: far behind the window, segment N is cut short (or unreadable) and N+1's first block is bad. Met in plain use by putting a stopped node's backup back OVER its folder
(`cp -a backup/. data/` or `tar -x`; restore_over_folder.py window=10 run=20): the backup's last segment is short and its made-in-advance one is zeros.
- Got: the node starts and is ready. If N+1 is on the path of the binary search (the middle of the log, its quarter...), a cursor at the very end and `--from-slot` of a recent slot
get `damaged_log` (tail exits 2), `fetch` and `slot` of a sound recent block exit 2, and History on a lone node calls it a `damaged_log` gap. As the log moves, the search's path moves, so it comes and goes.
- Right: "A damaged record leaves others served"; CHANGELOG "Damage to slots that a consumer has had does not stop it", "A damaged checkpoint ... spoils only its own records". 3 of 3 runs; control (one whole segment zeroed) passes.
- Cause: stream/src/walk.rs:86 `last_segment_where` does `Checkpoint::read(middle)?`, and the rebuild (ledger/src/checkpoint.rs:49) fails if the segment before is damaged too. Fix: probe a neighbour when the middle can't be read.

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""lost_old_segment_stops_consumer.py KEELWAY [control=1]: far behind the window, one segment is cut short and the next one's first block is zeros, as after a backup
is unpacked over the folder (restore_over_folder.py window=10 run=20). The control spoils one whole segment. The node starts and is ready.
Exit 1 if a consumer whose cursor is at the log's end, or a live one, is refused with damaged_log. Each old segment and kind of damage is tried in turn."""
from upgrade_diff import *
async def case(net):
    net.flags = dict(log_limit="8MiB", owners=1, window_behind=8, peers=None); a = Box(net, "a"); keys = [Key(f"l{i}") for i in range(5)]; net.schedule(lambda s: keys[s % 5]); await a.start(); bad = []
    lead = broadcast(net, lambda: [a], sets=5); c = User(a); await sleep(24); lead.cancel(); await sleep(1); await c.stop(); await a.stop(signal.SIGTERM); cursor = c.events[-1]["cursor"]
    shutil.copytree(a.data, a.folder / "b"); files = sorted(f.name for f in (a.data / "log").glob("*.segment")); net.say(len(files), "segments")
    for name in files[1:-5]:
        for how in ["zeros"] if opt("control", 0) else ["half", "zeros"]:
            a.wipe(); shutil.copytree(a.folder / "b", a.data); f = a.data / "log" / name; data = f.read_bytes()
            f.write_bytes({"none": data, "zeros": bytes(len(data)), "empty": b"", "half": data[:len(data) // 8192 * 4096], "first 4 KiB": bytes(4096) + data[4096:]}[how])
            if not opt("control", 0): g = f.with_name(files[files.index(name) + 1]); g.write_bytes(bytes(4096) + g.read_bytes()[4096:])
            assert await a.start() and await a.ready()
            rs = await asyncio.gather(*(dump(net.binary, a, *w, quiet=0.5) for w in [("--cursor", cursor), ("--live",), ("--from-slot", max(net.signed) - 1)]))
            late = sorted(net.signed)[-16]; more = [await a.command("history", late, late + 3), await a.command("fetch", late, net.signed[late].id), await a.command("slot", late)]; await a.stop()
            if any(r[0] for r in more): net.say(name, how, "history, fetch and slot of sound slot", late, [(r[0], r[2][-50:], [l.get("reason") for l in r[1]]) for r in more])
            if no := [n for n, r in zip(["cursor at the end", "live", "from a recent slot"], rs) if r[1] > 0]: bad.append(name); net.say(name, how, "refused:", no, [r[2][-60:] for r in rs if r[1] > 0][0].strip())
    return bad
main(case)
```
