# 3202: a spare's proof of an old slot never reaches a member

Status: fixed

Found by a model checking a record of clients' requests, at 4fbcbcee.

**Trigger.** A member is cut off for over a window, and its spare gets another version of a block. The member's log has no skipped slot.

**How it showed.** The spare reported the conflict after the cut, and no member had 60 s later. 6c29d806 does the same.

**Cause.** Only the window's proofs are pushed. Older ones are named in answers to polls, and a member polled its spares only while it lacked a past slot.

**Fix.** A member visits its spares every 3 s, whatever it lacks.

**Not done.** Old proofs are still not pushed. A push can be lost in a cut or a restart, so the visits are needed anyway. Each visit draws one old proof, and the newest at least one time in four, so among many proofs one can take some tens of seconds.

**Tests.** `a_member_that_lacks_no_slot_still_learns_of_its_spares_old_proof` fails without the fix. The script is `spares_old_proof.py`. On a busy machine it has also passed without the fix, since one skipped slot hides the bug.

**Cost.** A connection and a poll for each spare every 3 s, which any chain with a skipped slot paid already.
