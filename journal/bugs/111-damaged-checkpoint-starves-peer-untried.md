# 111: a damaged checkpoint keeps a peer's old blocks from spreading

Status: open

Suspected from reading, and shown by a model on real nodes.

**Trigger.** A bit flips in an old checkpoint of the only holder.

**How it showed.** A member that was down gets a `gap` for blocks in sound segments.

**Cause, by reading.** Any read error answers the whole survey with "catching up" (repair/src/local.rs), which the asker takes as an empty page.

**Proposed fix.** List what can be read, and never count a failed listing as "holds nothing". Nobody has tried it yet.

**Test.** `damaged_checkpoint_starves_peer.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
