# 303: hosts whole small sets refused

Status: open

**Found by** a model testing the newest fixes, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** The host leaves four large slots unfinished, and submits whole sets of 2:2, 1:1 or without parity.

**How it shows.** `partly_taken` and `overload`, with memory free.

## The tester's record

- Trigger: the host has left four 40 MB slots unfinished (as in bug 195). It then submits a sound block in order, about 1 MB a call: whole 2:2 or 1:1 sets, or 32:32 sets with all data and no parity (S7).
- Got: `partly_taken` for 3-20 of 20 calls, `overload`, and the block never comes. Peak RSS 298 of 512 MiB. Right: Ok and the block ("Sets that come whole still get in").
- Control: without the unfinished slots all pass. 4:4 and 8:8 pass. 0.5.0 passes with the trigger.
- Cause: crates/reassembly/src/owner/sets.rs:338. `held` (slot.incomplete_bytes) also counts sets that have k positions and only wait for a worker or a shape search. One batch of small sets is over ONE_BATCH_BYTES (5 kB overhead each).
- Fix of the kind: count only sets with under k positions that no search is pending for, or make the call wait while the slot has sets in work, and not refuse.
- Script: hosts_whole_sets_refused.py (k=2 | k=1 | k=32 data=1; control=1).

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""PYTHONPATH=faults/load. hosts_whole_sets_refused.py KEELWAY [k=2] [data=0|1] [control=1]
The host has left four 40 MB slots unfinished (each set one fragment short). It then submits a sound block, whole sets in order, in calls of
about 1 MB. Exit 1 if a call is refused, or the block does not come, while over a quarter of memory-limit is free. control=1: no unfinished slots."""
from rig import *
net=Net(1,args=["--log-limit","1GiB"],lead_in=1); n=net.nodes[0]; net.up(); api=Api(n.sock)
def sub(b,step): return [api.call("SubmitFragments",b"".join(bytes([10,len(f)&127|128,len(f)>>7])+f for f in map(b.frag,range(i*b.per,min(b.n,i+step)*b.per)))) for i in range(0,b.n,step)]
for s in range(990,990+opt("big",4)*(not opt("control",0))): assert all(sub(Sets(n.key,s,1298,frm=32,keep=31),100))
k=opt("k",2); s=net.tip()+1; b=net.blocks[s]=Sets(n.key,s,8000//k,k=k,m=k,keep=k if opt("data",0) else None); r=sub(b,max(1,opt("call",800)//b.per)); time.sleep(2)
got=net.check(*n.tails); print(f"{k}:{k}: {sum(r)} of {len(r)} calls Ok; block missing: {got.missing}; peak RSS {n.rss():.0f} of 512 MiB;",n.outcomes())
sys.exit(int((not all(r) or bool(got.missing)) and n.rss()<384))
```
