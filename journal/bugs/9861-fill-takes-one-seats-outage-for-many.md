# 9861: the fill takes an outage of one seat for many outages

Status: open

Found by a model that read the code.

**Trigger.** A subscriber uses the Rust client's fill on a chain with several seats, and its node misses one seat's blocks for over 64 rounds.

**How it shows.** Those blocks may come up to 48 s after a peer can give them. A fill that resumes from its cursor asks only for the newest few hundred, and gets the others only if the node logs them. `Follow` is not affected.

**Cause.** The fill keeps slots as runs, and one seat's slots are a run each. Past its limits it takes them for skipped, which it asks for seldom, and its cursor drops the oldest. `note_link` also takes other seats' slots between a block and its parent for skipped.

**A fix to try.** Tell the fill the number of seats, and keep its runs by seat.
