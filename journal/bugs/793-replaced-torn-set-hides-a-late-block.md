# 793: a torn set that a late block has replaced hides that block
Status: fixed

**Found by** [a test of torn sets](../power-cuts-and-promises.md) beside an equivocating leader, before any release.

**How it showed.** A slot with a torn set expired, and its other version came as a late block. After a restart, a new subscription got `lost` and never `late`, and a follower got `missing`.

**Cause.** The torn set was taken off the list, but any read of its record listed it again.

**Fix.** `log/torn` also keeps the sets that were given up.

**Script.** `torn_set_of_another_version.py sets=2 shared=1 old=1` failed without the fix.
