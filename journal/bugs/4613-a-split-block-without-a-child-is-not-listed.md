# 4613: a block that is split between two versions is not listed, unless a child names it

Status: fixed

It is what is left of [bug 4604](4604-a-block-is-split-between-versions.md). A model that tested that fix found it.

**How it shows.** A slot's leader is changed and changed back in mid-block, and a fragment of the wrong key comes between. No peer has the block, and the chain goes on from its parent. A fetch by id gives it. But History passes over its slot without a gap, and no follower or fill gets it.

**Cause.** Only a read by root joins the leader's versions. Lists take the one version that `Archive::choose` picks, and no record says that the block is whole.

**Fix.** Once the leader's first set of a new version is logged, the node reads that leader's sets in earlier versions, and takes them as if they had come again. So the newest version becomes whole, and its `late` serves every reader. A start does the same for the slots that it still tracks.

**What failed first.** The fill then passed that `late` on without its block, since after a change of leader it has `maybe_had`. A fill now ignores that doubt for a slot that it saw end as `diverged` and still wants, whose block it would also take from History. To ignore it for every wanted slot broke the rule that such a `late` after a `gap` is left to the consumer.

**Not taken.** Joining the versions in `choose` would mend only History, and repair might take sets of two rival blocks for a whole one.

**Cost.** The earlier sets are logged twice. Each commit's records are looked through once more.

**Test.** `split_block.py fork=1`, which failed before.
