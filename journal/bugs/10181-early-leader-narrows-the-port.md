# 10181: a leader who sends early has a lone node's kernel drop the slots before its own

Status: fixed

Found by a model that tested the kernel's dropping of slots. No release has it.

**Trigger.** No honest leader sends for 0.8 s, as in a liar's own turn. The liar meanwhile sends sets of a later slot of its own, and a flood narrows the queue as the next honest slot begins.

**How it shows.** On a shared core, with pulses of 96,000 packets, two runs each lost 3 of 3 such slots. A node with the core to itself lost none, since it was not narrowed. The same pulses cost none without the liar.

**Cause.** The liar's slot was the only one that counted as sending, and a narrow queue drops all before those. The honest slot could then open no set, and so did not count either.

**Fix.** The sending slots begin no later than the tip. The fix of [bug 10182](10182-a-narrowed-queue-drops-a-late-slot.md) replaced that rule: no slot that lacks its block is dropped.

**Test.** `pulses_shut_out_slots.py case=early`.
