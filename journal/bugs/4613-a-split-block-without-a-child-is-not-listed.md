# 4613: a block that is split between two versions is not listed, unless a child names it

Status: open

It is what is left of [bug 4604](4604-a-block-is-split-between-versions.md). A model that tested that fix found it.

**How it shows.** A slot's leader is changed and changed back in mid-block, and a fragment of the wrong key comes between. No peer has the block, and the chain goes on from its parent. A fetch by id gives it. But History passes over its slot without a gap, and no follower or fill gets it.

**Cause.** Only a read by root joins the leader's versions. Lists take the one version that `Archive::choose` picks, and no record says that the block is whole.

**Options.** Neither was built. Joining the versions in `choose` would mend History. But followers go by the log's events, and repair might take sets of two rival blocks for a whole one. Logging the joined block as late would serve all readers, but only repair does that, and a lone node runs none.

**Test.** `split_block.py fork=1`.
