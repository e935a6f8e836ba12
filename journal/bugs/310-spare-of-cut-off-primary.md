# 310: spare of cut off primary

Status: open

**Found by** a model testing upgrades and the operator's tools, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** A spare's primary is cut off.

**How it shows.** For 3.5 s the spare stays ready, and says `not_found` for blocks that members hold.

## The tester's record

- Got: the spare is ready, History names a `not_found` gap over blocks that three members hold, and fetch says not found; 7.6 s after the cut in all. The primary itself says `catching_up` (control).
- Right: consuming.md "a spare whose primary is not ready names no gap"; CHANGELOG "a spare's cut-off primary makes no answer false". 7 of 7 runs, also with a primary of 0.5.0.
- Cause: repair/src/contact.rs `note_answer`: `polls_in_doubt` only stops the spare's own 4 s timer, which then runs after the primary's. Fix: count as cut off at once while `polls_in_doubt > 0`.

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""spare_of_cut_off_primary.py KEELWAY [control=1]: a primary and its spare are cut off from the other members, who get two more blocks. From 1 s after the primary has said that it is not ready,
exit 1 if the spare still says ready, or calls those blocks `not_found`. The control asks the primary itself."""
from ops_rig import *
async def case(net):
    net.flags = dict(log_limit="128MiB", owners=1); ms = [Box(net, f"n{i}") for i in range(4)]; p = ms[0]; s = Box(net, "s", primary=p.key.text); p.config["spares"] = [s.key.text]; asked, bad = p if opt("control", 0) else s, 0
    for n in net.nodes: n.peers.write_text("".join(f"{m.key.text} {m.host}:8002 100\n" for m in ms))
    keys = [Key(f"l{i}") for i in range(5)]; net.schedule(lambda s: keys[s % 5]); await net.start(net.nodes); to = [ms]; broadcast(net, lambda: to[0]); await sleep(4)
    net.cut([p, s], ms[1:]); to[0] = ms[1:]; lost = net.tip() + 2; await net.at(lost + 2); to[0] = ms
    while await p.ready(): await sleep(0.05)
    t = now(); await sleep(1)
    while now() < t + 5:
        ready, h, f = await asked.ready(), await asked.command("history", lost, lost + 3), await asked.command("fetch", lost, net.signed[lost].id); gaps = [l for l in h[1] if l["event"] == "gap"]
        net.say(f"{now() - t:.1f} s after the primary was unready: ready={ready}", gaps, h[2][:40], "|", f[2][:60]); bad += ready or bool(gaps); await sleep(0.7)
    return bad
main(case)
```
