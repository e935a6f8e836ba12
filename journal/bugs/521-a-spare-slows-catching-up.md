# 521: a member with a spare catches up slowly, and drops relay duty

Status: open

Found by a model that ran four members of 0.6.0 at full load.

**Trigger.** A member that has a spare or `forward-to` is down for 30 s.

**How it showed.** It was current again after about 30 s, against 12 s without the spare. Its relay dropped up to 309,000 fragments meanwhile.

**Cause.** The spare wants fragments. So the node cuts each fetched set into fragments, and its workers check and recover them a second time.

**Proposed fix.** One entrance for every checked set, which makes the spare's fragments from the set.

**Test.** None in CI. The case takes 28 quiet cores and 40 GB of memory.
