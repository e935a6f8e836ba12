# 2115: a demoted primary has no tickets for a minute

Status: fixed

Found by a model testing clusters without a peer list, at 6c29d806.

**Trigger.** A spare takes over from its running primary, which then follows it.

**How it showed.** Ten seconds later, none of 1,440 packets had a ticket that it honoured.

**Cause.** After a change of key, a node sends its former key's ticket until the peer has sent one for the new key. A spare sends none, and the demoted primary no longer honours its former spare's.

**Fix.** A peer that has the node's own key gets the new ticket at once, since it knows that key.

**Tests.** `a_demoted_primary_honours_the_tickets_of_the_spare_that_took_its_key` fails without the fix. The script is `demoted_primary_loses_tickets.py`.
