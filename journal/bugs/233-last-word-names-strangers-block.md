# 233: a consumer's last `late` of a slot names a stranger's block

Status: fixed

**Found by** a run of random wrong schedules on three real nodes, which a model testing the stream wrote. It came with the fix of [bug 161](161-wrong-leader-voids-block.md).

**How it showed.** A consumer had the true block. Under a wrong schedule it then got `late` with `maybe_had` for a stranger's, and nothing after the correction. One that replaces its block on such an event, as the Python example does, kept the wrong one.

**Cause.** The cursor noted only what it had been refused. The true version had been given, so nothing looked at it again.

**Fix.** When a consumer is told of one version of a slot, its cursor notes the others as refused. Whichever a later schedule admits is then announced again, with `maybe_had`.

**Tests.** `the_key_that_a_wrong_schedule_names_voids_no_block` now has such a consumer, and failed without the fix.

**What is left.** The cursor tells only the newest version from the others. With three different keys in one slot, a change between the two older ones is not announced.
