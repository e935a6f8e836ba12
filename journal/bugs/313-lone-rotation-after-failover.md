# 313: lone rotation after failover

Status: open

**Found by** a model testing upgrades and the operator's tools, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** The only member of a list rotates its key after a failover.

**How it shows.** Its spare gets no blocks, and both can stay unready.

## The tester's record

Both lines at the listed address (the manual's example): after step 4 the spare looks for NEW only there, and gets no block for good. NEW at the member's present address (`lines=split`):
the member takes its own retired key for a peer, and member and spare are both unready for good. Only rewriting both lines works (`lines=present`). 3 of 3 runs (two in identity_chaos members=1); control passes.
- Cause: state.rs `replace` does not carry the member's location over to the new `primary`; `peers()` counts a line as another node if its listed address differs.

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""lone_rotation_after_failover.py KEELWAY [lines=listed|present|split] [control=1]: a list of one member has failed over to a spare, and a second spare follows that. The key is then rotated by the manual.
`lines` gives the two lines the listed address, the member's present one, or one each. Exit 1 if the member or the spare is not ready, or gets no blocks. The control has no failover."""
from ops_rig import *
async def case(net):
    net.flags = dict(log_limit="128MiB", owners=1); p = Box(net, "p"); OLD, NEW = p.key, Key("new"); s, t = Box(net, "s", primary=OLD.text), Box(net, "t", primary=OLD.text); p.config["spares"] = [s.key.text, t.key.text]; s.config["spares"] = [t.key.text]
    for n in net.nodes: n.peers.write_text(f"{OLD.text} {p.host}:8002 100\n")
    net.schedule(lambda s: Key(f"l{s % 3}") if s in range(990, 1200) else OLD); await net.start(net.nodes); m = p; broadcast(net, lambda: [m]); await sleep(5)
    if not opt("control", 0): assert (await s.take(OLD))[0] == 0; m = s; s.key = OLD; s.save(); await sleep(5); await p.stop(signal.SIGTERM)
    cs = [User(m), User(t)]
    async def look(when):
        had = [len(c.blocks) for c in cs]; await sleep(3); rows = [(c.node, await c.node.role(), await c.node.ready(), len(c.blocks) - h) for c, h in zip(cs, had)]; net.say(when, rows); return not all(r[2] and r[3] > 3 for r in rows)
    await sleep(5); assert not await look("before"); at = net.tip() + 5; a, b = dict(listed=(p, p), present=(m, m), split=(p, m))[opt("lines", "listed")]
    for n in (m, t): n.peers.write_text(f"{OLD.text} {a.host}:8002 100 none@{at}\n{NEW.text} {b.host}:8002 100@{at}\n"); assert (await n.reload())[0] == 0
    await net.at(at); r = await m.take(NEW); assert r[0] == 0, r; m.key = NEW; m.save(); t.config["primary"] = NEW.text; assert (await t.reload())[0] == 0; await sleep(20); return await look("20 s after step 4")
main(case)
```
