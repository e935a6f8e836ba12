# 12006: `wait-restart` says "safe" beside a stalled peer

Status: fixed

Found by a model testing upgrades.

**How it showed.** The only peer had had a full disk for 20 s. `wait-restart` said "safe to restart now", and a restart of 5 s lost 13 blocks for good.

**Cause.** It counted open connections.

**Fix.** It goes by the same verdict as readiness. A partner counts only if its last list said that it is ready, and it has named a block at least as new as the node's own of 4 s ago. Peers of earlier releases don't say whether they are ready, so for them only the second part holds.

**Test.** `a_restart_is_not_safe_beside_a_peer_whose_disk_is_full`.
