# 311: one late leader holds a true `gap` back

Status: fixed

Found by a model testing the fix of bug 196. The fix of [bug 20](020-fast-clock-gaps-coming-slots.md) caused both.

**How it showed.** A new node had heard three leaders of ten and missed a parent, and then the chain halted. One leader sent a packet for each of its slots once that was behind the window. No gap came in 40 s, with a window of 6 s.

**Cause.** Leaders who are heard behind the window suggest a fast clock, so gaps then wait for over a third of the leaders. Any one leader's newer slot renewed that wait.

**Fix.** A newer slot renews it only if its leader is not the one that was heard last, or leads over a third of the slots. As elsewhere, one leader's word proves nothing.
The marks are now the window's, where each worker had its own. The pacing and reporting that old packets share with the checks of links are written once, in `log_checks.rs`.

**What no design can do.** Two liars who take turns behind the window, after a few honest leaders have signed on time, send just what two honest leaders do after a few liars have signed for a fast clock.
The gap is owed in one case and false in the other. The node waits, until leaders with over a third of the slots have signed. That is the other side of bug 20.

**Cost.** A node that starts with a fast clock, and hears only one small honest leader and two early liars, now waits for one window only.

**Test.** `one_late_leader_or_a_repeated_packet_holds_no_gap_back` fails without the fix, and covers bug 196 too. The finder's script and `fast_clock_gaps_coming_slots` pass.
