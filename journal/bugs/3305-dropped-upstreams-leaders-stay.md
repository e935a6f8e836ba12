# 3305: a dropped upstream's leaders stay in force

Status: fixed

Found by a model testing the fixes of the tip, epochs and observers.

**How it showed.** `untrusted_upstreams_leaders_stay.py`. The operator replaced a wrong upstream by one that was down at the next start. The observer delivered the wrong key's block.

**Cause.** A start loaded every stored epoch of an upstream, whoever gave it.

**Fix.** A start first deletes the leaders of the slots whose giver in `upstream-notes` is no longer named with its key. An upstream that was followed to a new key, and is now named by that, keeps its leaders.

**Not taken.** Leaving the files out of memory is not enough: they would count again once the notes named the new upstream for their slots. Deleting whole files would also take leaders that a trusted upstream gave.

**Tests.** The script, and `revoked_leaders_of_upstreams_are_gone_from_the_disk_and_all_others_stay`.

**Cost.** After a sound upstream is replaced, the observer takes no block until the new one has given its leaders.

**What is left.** Leaders with no noted giver, as from a release that kept no notes, stay until the first upstream corrects them.
