# 312: rotation strands demoted primary

Status: open

**Found by** a model testing upgrades and the operator's tools, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** A key is rotated while a spare has the member's old key.

**How it shows.** The spare ignores `primary`, and gets blocks only by repair, or none.

## The tester's record

- Trigger: after any failover the old primary is a spare with the member's key. Rotate the key by docs/moving.md's four steps; step 4 sets `primary` = NEW there, and `reload` exits 0.
- Got: `primary` is ignored, because the node's own (retired, `none@`) key is still listed. It gets every block by repair only; `status` says "spare, following" and blames a closed firewall.
Once the retired key's line goes (`peers import --update` drops it by itself), it gets no block at all. Control (spare with its own key) passes.
- Cause: peers/src/net/directory.rs `Membership::member` prefers the own key whenever it has a line; `State::has_spare` admits only the present key after the rotation.

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""rotate_with_demoted_spare.py KEELWAY [control=1] [drop=1]: after a failover the old primary is the spare, with the member's key in its config. The member's key is then rotated by
the four steps of docs/moving.md. Exit 1 if that spare no longer follows the member (gets blocks only by repair, or none). The control's spare has a key of its own."""
from ops_rig import *
async def case(net):
    net.flags = dict(log_limit="128MiB", owners=1); ms = [Box(net, f"n{i}") for i in range(4)]; p, others = ms[0], ms[1:]; OLD, NEW = p.key, Key("new"); s = Box(net, "s", primary=OLD.text); p.config["spares"] = [s.key.text]
    rest = "".join(f"{m.key.text} {m.host}:8002 100\n" for m in others)
    for n in net.nodes: n.peers.write_text(rest + f"{OLD.text} {p.host}:8002 100\n"); n.config["metrics"] = f"{n.host}:9102"
    net.schedule(lambda s: others[s % 3].key); await net.start(net.nodes); first = net.tip() + 2; net.lead(others, sets=2, k=8); await sleep(2); member, spare = p, s
    if not opt("control", 0): assert (await s.take(OLD))[0] == 0; s.key = OLD; s.save(); member, spare = s, p; assert await until(lambda: is_role(p, "spare"), 10)
    c = User(spare, "--from-slot", first); await sleep(2)
    def repaired(n): return next(float(l.split()[-1]) for l in page(n, "metrics")[1].splitlines() if l.startswith("keelway_repair_fragments_received"))
    async def look(when):
        a, had = repaired(spare), len(c.blocks); await sleep(4); by, got = repaired(spare) - a, len(c.blocks) - had
        net.say(when, "| spare:", await spare.role(), "ready" * await spare.ready(), f"{got} blocks in 4 s, {by:.0f} fragments by repair | member:", await member.role())
        if opt("show", 0): print((await cli(net.binary, "status", "--config", spare.toml))[1])
        return by > 60 or got < 5
    assert not await look("before"); at = net.tip() + 8
    for n in net.nodes: n.peers.write_text(rest + f"{OLD.text} {p.host}:8002 100 none@{at}\n{NEW.text} {p.host}:8002 100@{at}\n"); assert (await n.reload())[0] == 0
    await net.at(at); assert (await member.take(NEW))[0] == 0; member.key = NEW; member.save()
    spare.config["primary"] = NEW.text; net.say("step 4:", await spare.reload()); await sleep(8); bad = await look("after step 4")
    for n in net.nodes: n.peers.write_text(rest + f"{NEW.text} {p.host}:8002 100\n"); assert (await n.reload())[0] == 0
    await sleep(8); return await look("after the old key's line is removed") or bad
async def is_role(n, role): return await n.role() == role
main(case)
```
