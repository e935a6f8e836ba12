# 6404: History on a very slow link says that the node is cut off

Status: open

It came with the fix of [bug 6403](6403-absent-member-denies-a-block.md). A model that tested that fix found it.

**How it shows.** At 128 kbit/s, History ended with an error that can be retried in 6 of 13 runs, and in none of 13 before. At 64 kbit/s, 2 of 5 fetches of an absent block said `busy`.

**Cause, from reading.** The call's own fetches fill the link, and only whole answers count as contact. After 4 s of that, `check_contact` fails without asking a peer. A fetch spends one of its three searches on each silence.

**Why it is open.** No fix was built. The fix of 6403 stays, since that bug was a wrong answer. One to try is to count received bytes as contact, and to ask a peer first if silence is the only doubt.

**Test.** `history_on_slow_link.py`, which shows it in only some runs.
