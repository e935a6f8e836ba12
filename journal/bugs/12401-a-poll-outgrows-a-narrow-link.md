# 12401: with many seats, a poll outgrows a narrow link

Status: fixed

Found by a model testing starting nodes.

**Trigger.** A chain has 16 seats at 50 ms. A member that lacks a few small blocks starts with an uplink of 128 kbit/s.

**How it shows.** It gets no block, and says that no peer can be reached. With one seat it takes 2 s. Since the fix of bug 10304 gives long polls more time, 512 kbit/s is enough for 16 seats, and 1 Mbit/s for 32.

**Cause,** by reading. Each first poll has 4 bytes for each slot of the window, and goes to all partners at once. Its time limit does not depend on whether its bytes are moving (`repair/src/partner.rs`).

**Fix.** A long poll is packed: empty slots take no room, and runs of whole blocks share a fingerprint. A long poll or answer may take as long as it moves, up to 40 s, and a partner does not list a backlog twice.
[The journal](../listing-a-backlog-once.md) has the figures, and the narrow downlinks that are still too slow.

**Cost.** The peer protocol has a version 6. A run that differs is answered whole, which is up to 63 slots too many.

**Tests.** `poll_outgrows_narrow_link.py`, `a_packed_poll_is_short_and_finds_every_difference` and `a_poll_of_a_window_of_many_seats_gets_longer_while_its_answer_moves`.
