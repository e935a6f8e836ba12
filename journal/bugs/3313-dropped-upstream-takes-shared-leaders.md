# 3313: dropping an upstream deletes leaders that another also gave

Status: open

Found by a model testing the fix of [3305](3305-dropped-upstreams-leaders-stay.md).

**Trigger.** An observer's first upstream is taken out of the config while its second is down. It takes no block until the second answers.

**Cause, by reading.** Only the best giver of each slot is noted.

**A fix to try.** Note every upstream that has named the same leaders.

**Test.** `dropped_upstream_takes_shared_leaders.py`.
