# 10080: History says that nobody has a block of the last second

Status: open

**Trigger.** Seen once in 300 seeds of the simulator of whole nodes: seed 105, on the build of "Stamp the relay's stages, and tell leaders to submit on several connections" before it was rebased.
The chain has three seats, two members and a spare, and takes its tip from the hosts. All three disks need 300 ms for a sync. The asking member had lost power 3.5 s before.

**How it shows.** At 20.515 s a member asks for the History of two slots. The other member has had the first one's block in its log since 20.301 s, and the asker has it from 20.601 s. At 22.114 s the call names that slot in a gap, as `not_found` with no peer unreachable.

**Cause.** Not traced. A guess: the call names the empty slots from the tip at its start on as gaps, and the holder's list was made before the block could be listed.

**Test.** None. A seed repeats only on one build.
