# 54: fetch says `not_found` while the holder is up

Status: open

Found by a model testing with lying peers.

**Trigger.** A fetch beside eight slow liars, or on an overloaded or cut-off node.

**How it showed.** `not_found` for a block that a peer holds.

**Cause, by reading.** Eight open junk answers take every place, so the holder is not asked again (transfer/src/race.rs). A fetch ends after 20 s without a set though peers are unasked, and node/src/fetch.rs calls that `not_found`.

**Proposed fix.** Always give a place to a peer that is ahead. Say `not_found` only when every peer has said no. Nobody has tried it yet.

**Test.** `liars_crowd_out_fetch.py`, `many_fetch_rare_block.py`, in testing/known-issues/scripts. CI runs them and expects them to fail. No script shows it on a node that is cut off.
