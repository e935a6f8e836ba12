# 10100: the search for a missing ancestor slows catching up with many seats

Status: open

**Trigger.** A member of a chain with 32 seats at 50 ms is wiped or misses 40 s, and is short of CPU.

**How it shows.** It fetches about 2,000 blocks a second, and was caught up after 17 and 22 s in two runs. Four nodes shared five cores of a busy machine. Nothing is lost.

**Cause.** The ledger's thread took 45% of the node's time, and about half of that was `monitor/descent.rs`. Each review runs `common_ends`, which sorts 512 blocks by seat. `note_block` visits every later block.

**The part that is fixed.** Blocks are indexed by the slot at which their descent ends, so `note_block` visits only the block's own descendants. With sixteen seats it was the largest function of a starter, at 6% of its time, and is now under 1%.

**What remains.** Each review still runs `common_ends`. It did not show in that profile, but the run with 32 seats was not repeated. Reviewing at most once a tick would remove it.
