# 10306: a site catches up slowly with sixteen seats

Status: open

Found by a model running [102 machines](../a-machine-for-each-member.md).

**How it showed.** After 30 s without power, 34 members were current after 20 s at the median and 34 s at worst. Beside four hostile seats it was 58 s, and three members still lacked 494 blocks when the run ended. They were fetching until then. In a shorter run one member was not ready after 60 s, though its machine was idle for the last 20.

**Cause.** Known only in part. A node with a backlog has 30 partners, each of which names all 7,000 missing blocks in every poll, and one thread steps through all those offers. Some members fetch only about 100 blocks a second with cores to spare, and why is not known.

**The part that is fixed.** A partner [lists a backlog once](../listing-a-backlog-once.md). Twelve members on one machine, with long and lossy links, fetched under 100 blocks a second before. They are now ready after 14 to 19 s, also beside hostile seats, and are short of cores meanwhile.

**What remains.** That is still many times the limit, and the 102 machines were not run again. One thread steps through all partners' offers.

**Test.** `polls_list_a_backlog_once_even_between_stalled_slots`.
