# 9861: the fill takes an outage of one seat for many outages

Status: fixed

Found by a model that read the code.

**Trigger.** A subscriber uses the Rust client's fill on a chain with several seats, and its node misses one seat's blocks for over 64 rounds.

**How it shows.** Those blocks may come up to 48 s after a peer can give them. A fill that resumes from its cursor asks only for the newest few hundred, and gets the others only if the node logs them. `Follow` is not affected.

**Cause.** The fill keeps slots as runs, and one seat's slots are a run each. Past its limits it takes them for skipped, which it asks for seldom, and its cursor drops the oldest. `note_link` also takes other seats' slots between a block and its parent for skipped.

**Fix.** A subscription's answer says how many seats the chain has. A gap that makes a seat's outage a round longer is then asked for like the first, and no link passes over other seats' slots. The cursor keeps up to 4,096 older unasked slots, and as many missing ones, as a first slot and a count of rounds for each outage. That part comes last, so 0.7.0's client reads past it.

**Test.** `a_long_outage_of_one_seat_is_filled_whole_also_after_a_resume` in `crates/client/tests/fill.rs`, against a node of lists. It has not been run on real nodes.
