# 12402: surveys starve transfers, so a node with one source stays a window behind

Status: open

Found by a model testing nodes at their limits.

**Trigger.** A chain has 16 seats at 50 ms. A node with one source, such as a spare or an observer, is cut off until missed slots leave its window.

**How it shows.** It gets blocks only about as fast as they leave the window, with idle cores, and says that it is ready. After a cut of 70 s, the last came 55 s after the cut had healed.

**Cause,** by reading. A survey lists all lacking slots of the window, which polls have offered already, and begins again each second while old slots come (`repair/src/survey.rs`). Its pages use up the node's rate at the peer, and transfers get only what is left (`repair/src/serve.rs`).

**A fix to try.** Survey no slot that the partner has offered, and give transfers a least share of the peer's rate. A build whose survey ended at `view.polled.start` took 7 s in place of 55.

**Test.** `survey_starves_transfers.py`.
