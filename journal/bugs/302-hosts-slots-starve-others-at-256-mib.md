# 302: hosts slots starve others at 256 mib

Status: open

**Found by** a model testing the newest fixes, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** The host leaves two large slots unfinished, at a `memory-limit` of 256 MiB.

**How it shows.** Honest sets are dropped, and a lone node loses their blocks.

## The tester's record

- Trigger: a lone node at 256MiB (docs/settings.md offers that size). Its host leaves one 40 MB slot and one of 16,000 4:4 sets unfinished (or two 40 MB slots and 100 of 14 sets). Honest blocks follow, packets 20 ms apart.
- Got: 0 of 8 honest blocks, 2,560 `drop`s. 0.5.0: 8 of 8. Control (one slot): 8 of 8. At the default 512MiB, 44 unfinished slots did not do it.
- Cause: crates/reassembly/src/owner/sets.rs:337-340. The slot that is being submitted is left out of the half, and so is each slot's first 512 KiB, so the host's sets, which are never dropped, still reach 7/8 of the pool. Fix: a cap on all of the host's sets with under k positions (say 3/4).
- Script: hosts_slots_still_starve_others.py (control=1).

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""PYTHONPATH=faults/load. hosts_slots_still_starve_others.py KEELWAY [control=1] [big=1] [wide=16000] [small=0] [mem=256MiB]
The host leads a third of the slots, and leaves them unfinished: `big` of 40 MB, then one of `wide` 4:4 sets, then `small` of 14 sets. Eight honest
blocks follow, whose packets come 20 ms apart, as in bug 195. Exit 1 if one is lost. control=1 leaves the wide slot out."""
from rig import *
net=Net(1,args=["--log-limit","1GiB","--memory-limit",opt("mem","256MiB")],lead_in=1,bad=third(range(700,3000))); n=net.nodes[0]; net.up(); api=Api(n.sock); own=iter(third(range(1012,870,-1)))
def sub(b,step): return all([api.call("SubmitFragments",b"".join(bytes([10,len(f)&127|128,len(f)>>7])+f for f in map(b.frag,range(i*b.per,min(b.n,i+step)*b.per)))) for i in range(0,b.n,step)])
ok=[sub(Sets(net.liar,next(own),1298,frm=32,keep=31),100) for _ in range(opt("big",1))]
if not opt("control",0): ok.append(sub(Sets(net.liar,next(own),opt("wide",16000),k=4,m=4,frm=4,keep=3),1000))
ok+=[sub(Sets(net.liar,next(own),14,frm=32,keep=31),100) for _ in range(opt("small",0))]
print(sum(ok),"of",len(ok),"of the host's slots were taken whole; RSS",round(n.rss())); s=max(net.tip(),1012)+1
net.lead_plans([x for x in range(s,s+16) if x not in net.bad][:8],lambda _:[(32,32)]*40,lambda b:[(p*.02+j*.0005,j,p) for j in range(b.n) for p in range(64)],[n]); time.sleep(2)
r=net.check(*n.tails); print(f"honest blocks: {r.blocks-len(r.missing)} of {r.blocks};",r.count,"RSS",round(n.rss())); sys.exit(int(bool(r.missing or r.bad)))
```
