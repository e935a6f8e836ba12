# 730: searches for ancestors shut out their own process

Status: fixed

**Trigger and how it showed.** The audit was given four followers on each node, in the process that also has its other consumers. In four of nine scenarios that process's
subscriptions, fetches and histories were then refused as `busy`, with `memory-limit` at 256 MiB. No release has `Follow`.

**Cause.** A search for an ancestor takes 2 MiB of its process's share of the API's memory, and a follower runs four at once. A parent that a leader has made up is never
found, so liars decide how many searches run. Four followers could take 32 of the process's 33 MiB.

**Fix.** A follower begins a second search only if that leaves its process half of its share (`api/src/follower.rs`). The first always may, so no follower stops finding ancestors.

**Options not taken.** Giving the audit's followers a process of their own would have hidden it, and would have left its other consumers only a quarter of the memory.
A quota of searches for each process would let one follower's liars keep another's honest search from ever starting.

**Test.** The audit's default scenarios, which fail without the fix.
