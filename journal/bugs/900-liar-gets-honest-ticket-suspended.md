# 900: a member can get any honest member's ticket suspended anywhere

Status: fixed

Found by the [review of keys](../review-of-keys.md), and shown on running nodes. No release had it.

**Trigger.** A member without stake sends a relay probes in a victim's name, under its own ticket. Or a few such keys send it notes whose records name the victim's address.

**How it showed.** The victim suspended the relay's ticket after 700 to 900 datagrams. Done to each large relay, that leaves the victim open to a flood.

**Cause.** The relay put its ticket on whatever went to the victim's address, whoever had caused it. The victim counted those datagrams as waste.

**Fix.** An answer has a ticket only if the question had the asker's own. A note has one only if the member that it is for has that address.

**Test.** `tickets_misread.py by=probes` and `by=notes`.
