# 4811: a paced backlog falls out of its receiver's window

Status: fixed

Found by a model testing the fix of 4801, which caused it.

**How it showed.** A member with `upload=20Mbit` and four `forward-to` addresses, on a link with no limit, was down for 24 s of a chain of 16 Mbit/s. It caught up while the chain had tiny blocks. The lone node behind it lacked 29 of 60 blocks.

**Cause.** An urgent backlog took its pace from the rate of new fragments. The window moves in slots, so it outran a backlog whose blocks were larger than the new ones.

**Fix.** An urgent backlog also sends at least 1.25 of its own blocks in each slot's time.

**Cost.** A link that can't carry that pace loses a part of an urgent backlog, even of a short one that the window had time for. Each step looks through its slot's owed runs.

**Tests.** `paced_backlog.py`.
