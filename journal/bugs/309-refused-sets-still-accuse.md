# 309: refused sets still accuse

Status: open

**Found by** a model testing upgrades and the operator's tools, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** A stranger signed two versions under a wrong schedule, which is then corrected.

**How it shows.** A `conflict` without a proof, or an abandonment for one, in the honest leader's slot.

## The tester's record

- Trigger: (a) a 0.5.0 folder that met bug 12 is upgraded; or (b) on this build alone, a stranger signs two versions of a slot under a wrong schedule, and the schedule is corrected.
- Got: the conflict WITH the proof is withheld, but the slot's further `conflict equivocation` events, which have no proof, go to every new consumer, in the honest leader's slot.
`tail --fill` then gives only `late` with `maybe_had`, and not the block (the control gives the block). Right: storage.md "gives it to no consumer ... and uses it in no conflict". 4 of 4 runs; control passes.
- Cause: stream/src/select.rs:317 `admits_fragments` is true for an empty proof. Fix: skip a proofless conflict (and `drop`) of a slot whose sets or proof before it are refused.
- Same kind, stranger_abandons_true_slot.py (3 of 3, by restart and by reload; 3 controls pass): if the stranger's two versions were unfinished, a consumer that starts after the correction
gets `abandoned` with the reason `conflict` (no `conflict` event, no proof) in place of `diverged`, and then a `late`, which G7 says never follows `conflict`. By reading, one that fails over in between never gets the block.

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""refused_sets_still_accuse.py KEELWAY [old=0_5] [control=1]: under a wrong schedule a node takes a stranger's sets for a slot. With old=0_5 that release then accuses the true leader (bug 12); without, the stranger signs
two versions. The node is restarted on this build with the right schedule. Exit 1 if a new consumer is given a `conflict` in that honest leader's slot. The control's stranger signs one version, and all runs this build."""
from ops_rig import *
async def case(net):
    net.flags = dict(log_limit="128MiB", owners=1); ms = [Box(net, f"n{i}") for i in range(3)]; a = ms[0]; a.binary = os.environ.get("KEELWAY_" + opt("old", "x"), net.binary); keys = [Key(f"l{i}") for i in range(5)]; X, S = Key("stranger"), 1010
    for n in ms: n.peers.write_text("".join(f"{m.key.text} {m.host}:8002 100\n" for m in ms))
    net.schedule(lambda s: X if s == S else keys[s % 5]); a.config["schedule"] = str(shutil.copy(net.folder / "schedule.json", a.folder / "wrong.json")); net.schedule(lambda s: keys[s % 5])
    await net.start(ms); first = net.tip() + 2; broadcast(net, lambda: ms, skip=lambda s: s < first); await net.at(S + 1); send = lambda b: net.send([f for x in b.sets for f in x.fragments], [a])
    for _ in range(1 if opt("control", 0) or opt("old", "") else 2): send(Block(X, S, net.signed[S - 1])); await sleep(0.5)
    await a.stop(signal.SIGTERM); a.config = {}
    if opt("old", ""): await a.start(); await sleep(1); send(net.signed[S]); await sleep(1); await a.stop(signal.SIGTERM)
    a.binary = net.binary; await a.start(); cs = [User(a, "--from-slot", first), User(a, "--from-slot", first, fill=True)]; await sleep(12)
    for c in cs: net.say(c.name, [{k: e[k] for k in ("seq", "event", "kind", "reason", "maybe_had") if k in e} | ({"proof": len(e.get("proof", []))} if e["event"] == "conflict" else {}) for e in c.events if e.get("slot") == S and e["event"] != "range"])
    return any(e["event"] == "conflict" and e["slot"] == S for c in cs for e in c.events)
main(case)
```

```python
"""stranger_abandons_true_slot.py KEELWAY [control=1] [wait=0]: under a wrong schedule, a stranger's two unfinished versions abandon a slot as `conflict`. The schedule is corrected by a restart.
Exit 1 if a consumer that starts afterwards is told that the honest leader's slot is abandoned for `conflict`, or never gets its block. The control's stranger signs one version."""
from ops_rig import *
async def case(net):
    net.flags = dict(log_limit="128MiB", owners=1, window_behind=opt("window", 150)); ms = [Box(net, f"n{i}") for i in range(3)]; a = ms[0]; keys = [Key(f"l{i}") for i in range(5)]; X, S = Key("stranger"), 1010
    for n in ms: n.peers.write_text("".join(f"{m.key.text} {m.host}:8002 100\n" for m in ms))
    net.schedule(lambda s: X if s == S else keys[s % 5]); a.config["schedule"] = str(shutil.copy(net.folder / "schedule.json", a.folder / "wrong.json")); net.schedule(lambda s: keys[s % 5])
    await net.start(ms); first = net.tip() + 2; broadcast(net, lambda: ms, skip=lambda s: s < first); early = [User(a, "--from-slot", first, name="early"), User(a, "--from-slot", first, fill=True, name="early+fill")]; await net.at(S + 1)
    for _ in range(1 if opt("control", 0) else 2): net.send(Block(X, S, net.signed[S - 1]).sets[0].fragments[:3], [a]); await sleep(0.5)
    await sleep(opt("wait", 0)); a.config = {}
    if opt("by", "restart") == "reload": net.say(await a.reload())
    else: await a.stop(signal.SIGTERM); await a.start()
    cs = [User(a, "--from-slot", first), User(a, "--from-slot", first, fill=True)]; await sleep(opt("watch", 30))
    for c in early + cs: net.say(c.name, [{k: e[k] for k in ("seq", "event", "kind", "reason", "maybe_had") if k in e} for e in c.events if e.get("slot") == S and e["event"] != "range" or e.get("first_slot") == S])
    h = await a.command("history", S, S); net.say("history", h[0], [l["event"] for l in h[1]], (await a.command("slot", S))[1][0]["verdict"])
    return any(c.abandoned().get(S) == "conflict" or S not in c.came() for c in cs)
main(case)
```
