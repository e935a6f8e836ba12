# 4707: an upstream's slot length outranks `SetEpoch`'s

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** `SetEpoch` with 200 ms said Ok, and slots lasted the upstream's 800 ms.

**Cause.** An upstream's lengths counted as the settings', which win over an epoch's at the same slot.

**Fix.** An upstream's changes are left out within each epoch whose length the host has stated.

**Cost.** If the host states a length and the chain changes it within that epoch, the observer no longer learns of that from its upstream.

**Tests.** `the_slot_length_of_the_hosts_epoch_outranks_an_upstreams`, and `upstream_outranks_hosts_slot_ms.py`.
