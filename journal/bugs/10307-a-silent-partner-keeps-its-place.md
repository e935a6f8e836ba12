# 10307: a silent partner keeps its place for up to 8 s

Status: open

Found by a model running [102 machines](../a-machine-for-each-member.md).

**Cause.** The repairer sees only whole answers. So that a poll of a large window can get through, [bug 10304](10304-a-backlog-leaves-no-time-to-read.md) gave it 2 s more for each 8,192 slots. A peer that makes no progress should be replaced after 2 s.

**What to try.** Count the bytes that move on the connection as progress, as transfers do. The longer wait may also be needless now that the node reads its answers in time. That was not measured.
