# 930: a permit that comes after its set is complete is ignored

Status: fixed

Found by a model that asked why `junk_permit_stops_substitute.py` missed a few fragments on a busy machine, also without junk.

**Trigger.** A member completes a set from other relays' fragments before it reads one that the leader named it for as a substitute.

**How it shows.** With one of eight members dead and the leader's fragments 50 ms late at another, that one passed on 128 of the 149 that it was named for, in each of three runs. The control passed on all 149.
By reading, a member that also loses packets may then need repair.

The build from before tickets (87390f62) does it too, but less often. With a leader of 0.6.0 on an overloaded machine, its substitutes left out 0 to 3 of about 27 in six runs, and today's 2 to 9.
The likely reason is that the other relays' ticketed packets are now read ahead of that leader's, which have no tickets.

**Cause.** A packet of a finished set counts as a duplicate before its permit is looked at. At recovery a member passes on only what its own tree gives it.

**Fix.** After each batch, the relay looks at the packets with a permit that the worker did not hand over. That also covers a position that had come from another sender, or with a junk permit, before.
It checks the leader's signature on the pool, for 1,024 keyed permits and 256 signed ones in a slot at most, and marks each index so that it goes only once. Junk can use up only the checks for signed permits.

**Not chosen.** To compare the packet with the finished set's root is 30 times cheaper. But a set's row keeps only 20 bytes of its signature, so a leader could have had a member pass on a bad one, and lose its ticket.

**Test.** `late_permit_ignored.py`, in testing/known-issues/scripts, which now sees 149 of 149, and `a_late_permit_sends_an_authentic_fragment_once_and_only_to_members`.
