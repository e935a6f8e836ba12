# 8001: a follower that reads 5% too slowly stops advancing

Status: fixed

Found by a model testing a cluster under heavy load.

**How it showed.** A follower that read at 95% of the chain's rate fell behind once, and its unbroken chain never grew again. The log then trimmed what it lacked. An equally slow subscriber got every block.

**Cause.** The backlog got a turn only when no new range waited, which for such a follower is never. `missing` was told only at the log's end too.

**Fix.** Such a follower gets everything oldest first. [The order of old and new ranges](../old-or-new-first.md) has the rule and the options.

**Tests.** `crates/stream/tests/follow/pace.rs`, at 50%, 95%, 105% and 500% of the chain's rate, with and without liars.
