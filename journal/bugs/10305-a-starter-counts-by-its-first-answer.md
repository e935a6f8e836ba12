# 10305: a starter that becomes ready counts by its first answer

Status: fixed

Found by a model running [102 machines](../a-machine-for-each-member.md). Others then showed it with 9 of 18 members restarting on one machine.

**How it showed.** A member that started 15 s after the rest of its site was ready 10 s later. It had fetched next to nothing, and lacked 6,800 blocks of its window. In another case a member was ready with none of 12 blocks that two answering starters had on their disks.

**Cause.** A starter hid its log and counted as holding nothing. One that offered a block which it had led was matched on that block alone, and passed for a ready peer once it had become one.

**What failed.** Marking a peer as a starter at any "catching up" missed those that turned ready first. Calling a peer anew once it looked ready could go on for ever, since one that was always ready looks the same.

**Fix.** A starter lists and serves its log, each list says whether its maker was ready, and a peer that turns ready owes its list anew. See [the rule and its cost](../evidence.md).

**Tests.** `a_starter_that_becomes_ready_does_not_count_by_its_first_answer`, `starters_get_what_the_others_have_on_their_disks` and `a_starter_that_turns_ready_owes_its_list_anew`.
