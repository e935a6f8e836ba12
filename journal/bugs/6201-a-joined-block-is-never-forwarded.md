# 6201: a joined block that was still owed never reaches `forward-to`

Status: fixed

The fixes of [bug 4613](4613-a-split-block-without-a-child-is-not-listed.md) and [bug 5113](5113-join-forwards-again.md) bred it, and a model that tested those found it.

**How it showed.** A member still owed a slot's repaired sets when the slot's leader was changed. The leader came back, and the member got the block. The node behind its `forward-to` never did, even when the whole block came again.

**Cause.** The sets' turn came under the wrong key, so the forwarder gave them up. The join then logged them as if they had gone, and later copies were duplicates.

**Fix.** The forwarder remembers the indices that a step did not find, and those that it owed when a leader changed. The second kind matters if the wrong key has a whole set in their place. A set that is logged at such indices is owed again, unless the relay's marks say that it has gone. A late block brings them too.

**Cost.** Up to 16,384 such runs take about 1 MB, and are stored at the end of the `relayed` file, where older releases don't read. While one is above the last closed slot, that file is synced each second. These sets count as dropped even if they go later.

**Not taken.** To owe every joined set brings bug 5113 back. To forget an index once a set is logged there lets the wrong key's set use it up.

**Tests.** `join_never_forwards_owed.py`, also with `wrong=64`, `stop=TERM` and `stop=KILL`, and `a_late_block_brings_the_sets_that_missed_their_turn`.
