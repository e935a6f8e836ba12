# 9501: a new log never gets a block from before its first one, if the holder is away for a window

Status: open

Found by the simulator of whole nodes.

**How it shows.** Three of four members start on empty disks while the fourth is cut off. They are ready on each other's word, and sign blocks of their own. The fourth alone holds three blocks that were in their window then. It comes back after those have left the window. The three name the slots in a `gap`, and never log the blocks, though they reach their holder from then on. No later block descended from those three.

**Cause, by reading.** The sweep looks back only to where the log begins (`begins_at` in `Sequencer::lacking`). That seems to be the first slot that the log has something of, and not the start of its first window. The guarantees say that such a block "comes later".

**A fix left to try.** Let a new log begin at the start of the window in which it first asked its peers.

**Test.** `nodes --first 5147 --seeds 1`, which showed it on four builds. No script shows it on real processes.
