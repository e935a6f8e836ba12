# 4804: `Follow` skips `drop` and `overload` after a torn range

Status: fixed

Suspected by a model that read `Follow`.

**How it showed.** While a follower was behind, the node logged a range whose set was torn, and then 1,437 lost packets. The follower got no `overload`. The same happened after a damaged set, and when the log had trimmed the follower's place but still had the event.

**Cause.** At any record that it could not read, the call jumped to the log's end, and left the rest to its backlog. That gives only blocks and conflicts.

**Fix.** It skips only that record, or the segments that can't be listed. From the rest it takes `drop` and `overload`, and the backlog gives the blocks as before.

**Cost.** An overtaken follower reads the index of the whole log before its next new range.

**Tests.** `an_overload_behind_a_torn_range_comes`, `a_follower_that_the_trimming_overtakes_gets_the_overloads_that_are_left`, and `follower_misses_overload.py` with `how=torn`, `damage` and `trim`.
