# 2111: a rotation of keys without a list strands the demoted primary

Status: fixed

Found by a model testing clusters without a peer list, at 6c29d806.

**Trigger.** A failover, and then a rotation by the manual.

**How it showed.** The demoted primary went on following the old key, and an epoch later all refused it.

**Cause.** A line counted as ended if its last change lay in the past and had no stake. A list that is made from epochs has a change for each, so the last one is always still to come.

**Fix.** A line has ended if it has no stake from that slot on.

**Tests.** `a_demoted_primary_follows_a_rotation_without_a_list` fails without the fix. The script is `rotation_strands_demoted_primary.py`.
