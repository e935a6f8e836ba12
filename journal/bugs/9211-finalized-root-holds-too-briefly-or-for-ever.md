# 9211: the finalized slot holds the tail too briefly, or for ever

Status: fixed

Found by a model testing on real processes. No release had it.

**Cause.** It held the tail exactly while the tip was fresh. So while finality stalled, 6 s without the RPC ended six slots above the root. And if only the call for the finalized slot failed, its last answer kept every later slot from ending.

**Fix.** It holds for a window's time after an RPC without trouble last gave it.

**Test.** `a_finalized_slot_holds_the_tail_for_a_window_after_a_sound_rpc_gave_it`.
