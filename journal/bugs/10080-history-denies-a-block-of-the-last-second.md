# 10080: History says that nobody has a block of the last second

Status: fixed

Found by the simulator of whole nodes, in one seed of 300. Every disk needed 300 ms for a sync.

**How it showed.** At 20.515 s a member asked for the History of two slots. Its only peer had had the first one's block in its log since 20.301 s. The call named that slot in a gap, as `not_found` with no peer unreachable.

**Cause.** A node left out of its lists the slots that repair's last view lacked, to spare the disk in surveys. That view is taken between two commits, so it trails the log, and the more so the slower the disk is.
The peer therefore said that it lacked a block without reading its log. 0.7.0 has the same shortcut.

**Wrong guess.** That the slot was at or above the asker's tip. Its tip was three slots higher, and a trace of the lists showed the peer's empty page.

**Fix.** A list for a transfer, which History takes as final, is read from the log alone. Only repair, which asks again by itself, keeps the shortcut (`LocalLog::answer_repair`).

**Not chosen.** To drop the shortcut for repair too. Slots that nobody could finish are in every survey, and a lying leader can make many.

**Test.** `a_block_that_was_logged_since_the_last_view_is_listed`.
