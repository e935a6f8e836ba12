# 2303: a set that comes back during a read of it is listed as torn again

Status: fixed

Found by a model testing power cuts.

**How it showed.** A slow read ended after the set had been written back. The subscription never got its `late`.

**Cause.** The read listed the set on the strength of bytes that it had read earlier.

**Fix.** The first fix, as [bug 966](966-restored-set-is-torn-again.md), remembered the restored positions. Since [bug 2301](2301-damage-to-a-restored-set.md) no read adds to the list, and one that finds an unlisted set faulty reads it again.

**Tests.** `a_read_from_before_a_blob_was_restored_does_not_list_it_as_torn_again`, and `torn_again_after_slow_read.py`.
