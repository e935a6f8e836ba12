# 3006: a promoted spare can't reload or renew its delegation

Status: fixed

Found by a model testing the changes since 6c29d806. No release has it.

**Trigger.** A spare takes over with the delegate's key. Its config then names that key as `identity`, and no `primary`.

**How it showed.** Every reload failed, and said that the delegation was for another key than the node's. Past the last slot the node was `joining`.

**Cause.** A reload checked the file against the key that the node had started with.

**Fix.** A node that acts under the delegation checks the file against the key in use. Whether the next start would work is a separate check, which reads the config's key.

**Tests.** `a_spare_that_has_taken_over_for_good_renews_the_delegation` fails without the fix. The script is `promoted_spare_cannot_renew.py`.
