# 4501: a node with the validator's own key does not end a thief for its observers

Status: fixed

Found by a model testing observers and clients.

**How it showed.** A delegate's key was stolen, and the validator started a node with its own key. The cluster had a peer list, and the other members fed no observers. The observer asked all three of them, went on trusting the thief, and delivered over 20 blocks that the thief had signed.

**Cause.** The only proof of such a replacement was the member's record, which has its address. A listed member tells addresses only to those whom it would feed, so it answered that it knew of no replacement. The fix of [bug 976](976-observer-trusts-a-replaced-delegate.md) was tested only with a new delegation.

**Fix.** A record under the member's own key ends with a second signature, over only the chain, the key and the record's time. A member gives that to anyone whom it would not give the record. Older releases pass it on as a field that they do not know.

**Not chosen.** To give the record to whoever shows the replaced delegation would take one line. But a delegation is no secret, and no stranger may learn a listed member's address, least of all the thief.

**Cost.** 65 bytes in each such record, and one more signature when it is made. The new node and one witness need this fix.

**Tests.** `members_that_feed_nobody_tell_an_observer_that_the_own_key_has_ended_a_delegation`, `a_presence_holds_only_for_its_member_chain_and_time`, and `own_key_does_not_end_thief.py`.
