# 982: after a second crash, a torn late block passes for whole

Status: fixed

**Found by** a model that read [bug 792's](792-torn-set-of-another-version.md) fix, and shown on running nodes. No release had it.

**Trigger.** A power cut tears a set of a late block, and the peers have the leader's other version. The node crashes again after it has given that set up, and before the commit that replaces it.

**How it showed.** Subscriptions got `late` for the torn version, which nobody can fetch, and none for the other. The conflict was not logged. Followers got the torn version's first sets and then `diverged`, more than once.

**Cause.** A start took a set for replaced if its slot had a late block in that segment or a later one. The torn block was such a block itself.

**Fix.** The file `torn` names the record that replaces each set, and a start wants the set again if the log ends before that record. The ledger's guess is gone.

**Tests.** `a_torn_blob_is_wanted_again_if_a_crash_takes_the_record_that_replaced_it` crashes at each step of that commit. `torn_set_of_another_version.py shared=2 old=1 late=1 crash=1` failed before the fix.
The script makes that folder by hand, from the log before the commit and the file after it.
