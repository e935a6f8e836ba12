# 12401: with many seats, a poll outgrows a narrow link

Status: open

Found by a model testing starting nodes.

**Trigger.** A chain has 16 seats at 50 ms. A member that lacks a few small blocks starts with an uplink of 128 kbit/s.

**How it shows.** It gets no block, and says that no peer can be reached. With one seat it takes 2 s. Since the fix of bug 10304 gives long polls more time, 512 kbit/s is enough for 16 seats, and 1 Mbit/s for 32.

**Cause,** by reading. Each first poll has 4 bytes for each slot of the window, and goes to all partners at once. Its time limit does not depend on whether its bytes are moving (`repair/src/partner.rs`).

**A fix to try.** Count moving bytes as progress, and send empty stretches as runs.

**Test.** `poll_outgrows_narrow_link.py`.
