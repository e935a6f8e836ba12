# 3040: after an upgrade, a replaced torn set passes for damage

Status: fixed

Found by a model that compared the changelog with the code. No release had it.

**How it showed.** On 6c29d806, a peer's version replaced three torn sets. After the upgrade, `log verify` called one of them damaged and advised a reset.

**Cause.** The fix of [bug 982](982-torn-late-block-passes-for-whole.md) turned the second list of the file `torn` into a map, within format 4. An old list then read as pairs, so every second set was on no list.

**Fix.** The first two lists are as 6c29d806 wrote them, and the replacing records are a third. A set without one counts as replaced.

**What that leaves.** If 6c29d806 crashes between that file and its commit, and the very next start is the upgrade, the set is not wanted again.

**A wrong guess.** The script first had no follower. 6c29d806 then only logs the conflict, and replaces nothing.

**Test.** `replaced_torn_sets_after_upgrade.py`. Whether 6c29d806 replaces the sets is a race that we have not traced. On a busy machine, 4 of 16 runs never got that far, so it runs with the scripts for quiet machines. `torn_sets_that_6c29d806_replaced_do_not_pass_for_damage` opens a folder that one such run left.
