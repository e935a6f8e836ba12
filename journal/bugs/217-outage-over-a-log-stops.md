# 217: the fill of an outage that is larger than the log stops

Status: open

**Found by** a model testing the fix of [140](140-half-log-ends-outage-fill.md).

**How it shows.** With a log of 4 MiB and an outage of 13 MB, two halves of a log came, and then nothing, though the consumer kept up. The other slots have had their `gap`, and History gives their blocks.

**Cause, by reading.** The second half wraps the log. The trim moves where the log begins past the gap, and the node looks for no slot from before that.

**What is left to try.** Keep the slots that are left to History among those that are looked for, though their `gap` is trimmed. Nobody has tried it yet.

**Test.** `outage_over_a_log_stops.py`.
