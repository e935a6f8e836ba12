# 10302: after an outage of several seats, a subscriber falls behind for good

Status: fixed

Found by a model running [102 machines](../a-machine-for-each-member.md). No release had it.

**How it showed.** 33 s after a third of the seats went dark, most subscribers fell to 30 blocks a second, and ended 80 s behind.

**Cause.** A cursor sweeps its runs once it has more than the window's. An outage leaves 3,000 holes that the sweep must keep, so one older hole made it sweep at every block.

**Fix.** Past 256 runs, only some events sweep. A block then costs such a cursor 15 µs, and not 4,150.

**Test.** `a_window_full_of_holes_is_swept_now_and_then_and_stays_bounded`.
