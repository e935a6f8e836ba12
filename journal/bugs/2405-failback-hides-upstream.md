# 2405: after a failover and back, an observer's History omits what its upstream holds

Status: fixed

Found by a model that checked clients' records.

**How it showed.** History left out a version that only the member had logged, while `status` listed that member with no trouble.

**Cause.** The spare's connection kept the member's key, and hid the member in a map by key.

**Fix.** Those of [bug 2401](2401-failover-cuts-observer-off.md), by which the script passed already, and of [bug 2404](2404-two-upstreams-with-one-key.md).

**Test.** Theirs, and `failback_hides_upstream.py`.
