# 12402: surveys starve transfers, so a node with one source stays a window behind

Status: fixed

Found by a model testing nodes at their limits.

**Trigger.** A chain has 16 seats at 50 ms. A node with one source, such as a spare or an observer, is cut off until missed slots leave its window.

**How it shows.** It gets blocks only about as fast as they leave the window, with idle cores, and says that it is ready. After a cut of 70 s, the last came 55 s after the cut had healed.

**Cause,** by reading. A survey lists all lacking slots of the window, which polls have offered already, and begins again each second while old slots come (`repair/src/survey.rs`). Its pages use up the node's rate at the peer, and transfers get only what is left (`repair/src/serve.rs`).

**Fix.** A survey leaves out the blocks that its partner has offered. While a peer runs transfers, its other requests leave them a quarter of its rate. With seats, a page has up to 256 slots, and the node lists further ahead.

**Cost.** A peer that runs transfers may make a quarter fewer polls, surveys and live repairs.

**Tests.** `survey_starves_transfers.py`, `a_survey_lists_no_block_that_a_poll_has_offered` and `transfers_keep_a_quarter_of_a_peers_rate_whatever_else_it_asks`.
