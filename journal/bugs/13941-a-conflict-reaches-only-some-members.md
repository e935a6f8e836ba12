# 13941: after overloaded links, a conflict reaches only some members

Status: open

Found by a model running [nine machines](../after-overload-and-power-loss.md), in one run.

**How it showed.** A seat signed two versions in each round. Of its 3,000 lies, 21 were reported by some members and not by others, a minute after the chain had stopped. In 19 cases those others had lost power. One lie was known to a single member, and one to all but one.

**Cause.** Not traced. Most of those slots were from the overload, so their proofs may have been made after the slots had left the window, where no poll names them.

**What to try.** Have two members hold one version each, and let them meet only once the slot has left the window. Then see whether a third gets the proof.
