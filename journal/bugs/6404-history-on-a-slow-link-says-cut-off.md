# 6404: History on a very slow link says that the node is cut off

Status: fixed

It came with the fix of [bug 6403](6403-absent-member-denies-a-block.md). A model that tested that fix found it.

**How it shows.** At 128 kbit/s, History ended with an error that can be retried in 6 of 13 runs, and in none of 13 before. At 64 kbit/s, 2 of 5 fetches of an absent block said `busy`.

**Cause, from reading.** The call's own fetches fill the link, and only whole answers count as contact. After 4 s of that, `check_contact` fails without asking a peer. A fetch spends one of its three searches on each silence.

**Fix.** Silence alone no longer voids a search: `silence.rs` is gone, in favour of [the three answers](../has-lacks-or-does-not-know.md). History ends with `catching_up` only if no member answers it, or if it has given up on a peer in a call during which the node had no contact.

**Test.** `history_on_slow_link.py`, which showed it in only some runs.
