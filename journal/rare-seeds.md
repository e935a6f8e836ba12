# Rare seeds

A batch of 50,000 seeds of the [simulator](simulator.md) found faults that the first few thousand don't reach. Each section gives a seed's cause and what was done.

## 49703: a block in the log, and no `late`

**The product was wrong.** Trimming overtook a consumer that had asked for a gap in that case. It went on after the *head start*, the oldest thirty-second of a full log, which is about to be trimmed.
Its gap covered the blocks in those segments, and it never read their events. So it never heard of blocks that the log still held.

| Option | Outcome |
| --- | --- |
| Excuse the head start in the check | The contract has no such exception |
| No head start | A consumer would begin on the very segment that goes next, and be overtaken again |
| **Give up the head start's slots, but read its events** | Chosen. Ranges of closed slots are skipped without their bytes, and each block comes as `late` |

A consumer that is overtaken while it reads those events has lost no slot, and gets no second head start.

## 18944: a silent hole

**The product was wrong.** A consumer had block 1067, and then the log was rolled back to before it. The cursor kept 1066 as a parent that only the old log had named, to be given up with all holes under it once it left the window.
But the new log had a part of 1066, and expired it first. That ended the cursor's wait. The holes under 1066 became ordinary missing parents, which are left to the log, and this log had no child of 1066 and so owed none of them.

Now the holes under such a parent inherit its mark when it ends without a block, or has a conflict.

## 68360: a gap over the current slot

**The product was wrong.** In slot 1010, the leader of 1011 sent a flood early, and a log of 768 KiB ended that slot and trimmed its start. A new consumer's gap for the trimmed slots
ran from the first of them to the last, and so over 1010, which was still to come. The gap spans unseen slots so that skipped ones don't cut it into thousands of pieces.
It now leaves out the newest 64 runs of unseen slots that the log has not declared final. The log gives those, or names them in a gap of its own.

The consumer still gets a gap for 1011 alone. Its leader has sent it and the log has ended it, so no ranges of it will come. The check already excused such slots, but only in an unbroken run from the current one.
It now excuses a consumer's own gap if the log has ended each of its slots from the current one on. The old gap, over 1010, still fails it.

## 37452: ready without the window's oldest block

**The product was wrong, though no block was lost.** Under a silent host the tip follows what leaders have signed, and one leader can move it by up to eight slots. A node logged an early fragment of 1087 in slot 1083, and restarted.
Its polls began four slots after the true window did, so it turned ready without block 1060, which was left to a survey.

Polls now reach back as far as the tip rests on one leader's word. The regular window is as before, since its size is fixed.
Two leaders who both sign early can still move the start of polls. Polling back to the host's last tip would cover that, but would make readiness wait for a whole silence of any length. It was not built.

## The last batch

These seeds and five others came from 85,000 that ran at 824855f. With their fixes, all 100,000 pass at f545888.
