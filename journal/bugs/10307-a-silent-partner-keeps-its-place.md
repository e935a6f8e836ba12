# 10307: a silent partner keeps its place for up to 8 s

Status: fixed

Found by a model running [102 machines](../a-machine-for-each-member.md).

**Cause.** The repairer sees only whole answers. So that a poll of a large window can get through, [bug 10304](10304-a-backlog-leaves-no-time-to-read.md) gave it 2 s more for each 8,192 slots. A peer that makes no progress should be replaced after 2 s.

**Fix.** The time goes by movement, and not by the poll's slots. A partner that has sent nothing is replaced after 2 s. A long answer's size is sent ahead of it, and each further 8 kB earn 8 s.

**What remains.** A partner that falls silent while the node fetches a long list from it keeps its place for 8 s. Other partners take over its requests after about a second. With 2 s, a downlink of 512 kbit/s got 75 of 1,600 blocks in a minute.

**Test.** `a_poll_of_a_window_of_many_seats_gets_longer_while_its_answer_moves`.
