# 904: a leader suspends the tickets of its honest witnesses

Status: fixed

Found by the [review of keys](../review-of-keys.md), and shown on running nodes. No release had it.

**Trigger.** A member is a witness for several seconds on end, and relays few fragments meanwhile.

**How it showed.** Among 16 honest members, one that led for 10 s suspended two tickets.

**Cause.** A witness sends up to 200 reports a second. A ticket allowed 64 datagrams a second that are no fragments.

**Fix.** Like a fragment, a report is waste only if it is a repeat.

**Test.** `witness_loses_ticket.py`, and `repeats_and_junk_suspend_a_ticket_but_copies_from_many_and_second_tries_do_not`.
