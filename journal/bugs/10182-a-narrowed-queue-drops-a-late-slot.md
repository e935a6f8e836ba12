# 10182: a narrowed queue drops a late honest slot

Status: open

Found by a model reading the fixes of bugs 10180 and 10181. It has not been seen in a run, and no release has it.

**Trigger.** A flood fills the sockets of a node without peers, so it narrows its queue. An honest leader is so late that its slot is below the tip, and below every slot that is sending.

**How it shows.** The kernel drops all of that slot's packets while the queue is narrow. The node says `overload`. Before narrowing, they took their chance with the flood's.

**Cause.** Narrowing drops by slot, since most of a flood names old ones. The kernel can't tell a late leader from a replay.

**A fix to try.** Drop only the slots that have ended, which needs a set of slots in the classic filter and not a range.
