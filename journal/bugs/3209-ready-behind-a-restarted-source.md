# 3209: a spare or observer gives up on a source that restarts

Status: fixed

Found by a model testing the fix of [3203](3203-caught-up-with-unready-source.md).

**Trigger.** While a spare or observer catches up, its source restarts and stays unready for over 30 s. It says that it is ready without all blocks of its window.

**Cause.** `CatchUp::judge` gave up after 30 s on a peer that had answered and then gave nothing, also if no other was left. That wait is meant for withholders. It ran just the same for a source that was catching up or dead, and for a member whose own link was cut.

**Fix.** A node that has caught up with nobody, and whose peers have all gone, is back where it began: it is unready, and tries every peer. A peer has gone if a new connection gets no answer, or if it is a source that is catching up. Consumers still get in after those 30 s, as the contract says.

**What would not do.** To stop the wait only while the source says that it is catching up. One that is down for 30 s and then comes back would give the same false `ready`.

**Tests.** `a_node_whose_peers_go_away_while_it_catches_up_is_ready_only_with_its_window`, and `source_restarts_meanwhile.py cut=36`.

**Cost.** If a primary dies before its spare has caught up, the takeover needs `--force`. It used to need that for 30 s.

**A test that changed.** `peers_that_answered_and_then_failed_are_tried_for_30_s_before_the_node_serves` had asked for `ready` beside peers that were all silent, which is this bug. It now asks that consumers get in at the same time, and that such a node is not ready.
It showed that the first fix began the 30 s anew when the last peer had gone.
