# 9740: one early signer holds a true `gap` back in a short window

Status: fixed

Found by the audit's scenario `gaps` in CI. 0.7.0 has the same rule.

**How it showed.** A node came back from an outage, with a window of 10 slots behind and 16 ahead. Its `gap` came after 7.6 s where 6 s are promised, and a consumer that left in between had been told nothing.

**Cause.** The audit repeats old packets, so after a start each gap [waits for over a third of the leaders](020-fast-clock-gaps-coming-slots.md). Their shares were counted in a window around the newest signed slot. One leader signed 16 slots early, which moved that window to slots whose leaders had yet to sign. The default window has 150 slots behind, so 16 make no difference there.

**Fix.** The shares are counted around the slot that two leaders have reached.

**Wrong guesses.** That the latest changes to trimming and catching up had caused it, and then that a restart had lost a debt. Twelve plain runs of the same seed passed. The race is whether a third has signed before the early signer's first turn after the start. Putting the faults off by 0.3 to 1.1 s failed 6 runs of 36, and a trace of the window showed the cause.

**Test.** `one_early_signer_holds_no_gap_back_while_leaders_are_heard_behind_the_window`.

**Cost.** None. Two leaders who sign early together can still delay a gap, if the window has about as few slots behind as ahead.
