# 29: a `live` start takes its place from the highest signed slot

Status: fixed

**Found by** a model testing the clients, and another checking a record of requests.

**How it showed.** One leader sent its block 14 slots early, and a consumer then started `live`. It got a `gap` for that coming slot, and never its block. If its node was wiped before
the next range, the 14 slots in between got no event. On an empty log none of the missed slots did.

**Cause.** A subscription knew only the log, so it took the highest begun slot for the present, and on an empty log had no start at all.

**Fix.** The node tells each new subscription its tip (`Present`), less any part that rests on one leader's word. Only slots up to the tip count as past. Those above it come from index 0, as open
slots do. The first cursor of `oldest` names its first slot too: it had the same hole whenever its first batch was empty. A live start's first batch is now always empty.

**Options.** On an empty log the plain rule is "owe from the tip". But a first tip may be the clock's, which the host puts right a moment later. The consumer would then get a `gap` over
millions of slots, and a fill would ask for them. The log already corrects its own floor in that case. So the tip is kept aside (`first_tip`), follows the log's floor, and is owed only once the cursor leaves that log.
Listing early slots as open ones needs no new field, but after a wipe they would end as `lost`, and a tip that is far too low would put thousands of them in each cursor.

**Tests.** `a_block_that_was_signed_early_comes_to_a_live_consumer_and_is_in_no_gap` and `neither_an_early_block_nor_an_empty_log_hides_a_hole_from_a_first_cursor` were seen to fail with the
fixes taken out. `a_first_tip_that_the_log_puts_right_is_no_start` guards against the plain rule. The simulator's consumers get their node's tip.

**Scripts.** live_start_after_early_block (both forms), live_start_hides_hole and live_gap_names_coming_slot pass.

**Cost.** If a host's tip lags, a live start also gives the complete blocks above it.
