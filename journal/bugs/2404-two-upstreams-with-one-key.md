# 2404: a demoted primary hides the member from an observer that names both

Status: fixed

Found by a model testing observers.

**How it showed.** The old primary ran on as a spare, cut off from the cluster. The observer said `cut off` and repaired nothing, while the member was ready and fed it.

**Cause.** Repair's peers were a map by key, in which the higher address won.

**Fix.** The second node with a key goes by an alias, as a member's spares do, and repair asks both. Picking the healthier one would have passed the script, but History would still miss what only the other holds.

**Test.** `an_observer_repairs_from_both_of_two_upstreams_that_have_one_key`, and `demoted_primary_hides_member.py`.
