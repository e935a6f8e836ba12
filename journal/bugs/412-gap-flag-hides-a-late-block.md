# 412: `gap_if_too_old` hides a late block behind damage

Status: fixed

**Found by** a model testing the newest fixes, on real processes of ae3b22f.

**How it showed.** A consumer that sets `gap_if_too_old` and does not fill had a `gap`, and moved to a node that had the block in a segment that was cut short. It got neither `late` nor `damaged_log`: [bug 205](205-damage-hides-a-late-block.md) again.

**Cause.** The fix of [bug 308](308-fill-stuck-on-old-damage.md) took every subscriber with that flag for a fill.

**Fix.** A fill says so with `fills_gaps` in its request, and only then steps over such damage. The Rust client and the Python example set it. It holds for one subscription, and is not in the cursor.

| Other option | Why not |
| --- | --- |
| Tell a fill by `filled` | It is empty in most of a fill's requests. |
| Tell it by its cursor | The client takes the fill's part off before it subscribes. |

**Test.** `damage_that_hides_the_block_of_a_consumers_gap_is_not_stepped_over` now has such a consumer too, and failed without the fix. The finders' scripts of this bug and of 308 pass on real processes.

**Cost.** One field in the request, which older nodes ignore. A fill of an older client does not send it, so it gets `damaged_log` there, as before the fix of bug 308.
