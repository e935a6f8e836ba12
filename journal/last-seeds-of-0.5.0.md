# The last seeds of 0.5.0

Four seeds of the [simulator](simulator.md) that failed just before the release. Two were fixed in the product, one in the check, and one is left.

## 13773: an honest block came late

**The product was wrong.** Of three members, one offered everything and gave nothing. The other two restarted together, and each waited 30 s for it.
The first to turn ready then gave the second some blocks. That restarted the second's wait, so it served nobody for 60 s, and a block that only it held left the first one's window.

[An earlier fix](a-peers-word-in-repair.md) meant a matched peer's delivery to earn only a second for 10 MB. It did so by leaving the block's leader out of the count of possible liars.
But under a third of three members is nobody, so no block was ever in doubt. The same went for any cluster with more awaited peers than liars.
Now only an awaited peer's delivery restarts the wait.

## 26249: ready too early

**The check was wrong.** A peer answered a poll, restarted, and answered the survey with "catching up". The contract counts such a peer as holding nothing.
The check still counted what it had held beyond the poll. Fixed in 067c68d.

## 95154: ready too early

**The product was wrong.** A node restarted under a silent host, so its first polls ended at 1024, and its partners named 1029. Surveys brought the offers in between.
Until the tip reaches such a slot, a partner counted as ahead only while it offered something beyond the window. The blocks that came moved the window over 1026 and 1028, which a forger had been asked for, but not over 1029.
So those two were neither beyond the window nor in a debt. Now any offer from the window's start on counts.

## 20967: a gap for the current slot (not fixed)

A log of 768 KiB was stopped in slot 1027 with three fragments of that slot, which it logged as a remnant. The next start trimmed the segment, with three events that a filling consumer had not read.
An overtaken consumer gives up every slot that is open at the oldest checkpoint, since its first ranges may be gone (`skip_slots_before`). A checkpoint calls a slot open once it has any record.
So the consumer got a gap for 1027, though no range of it had been logged. If the block completes, it comes as `late`.

It takes a consumer that asked for gaps, and a log that trims a slot's first record before that slot is over. Neither option was built:

| Option | Why not yet |
| --- | --- |
| The checkpoint says which open slots have had a range | It changes the log's format |
| Keep such slots as orphans at index 0, as a live start does | Each overtaken consumer would get `abandoned: lost` for the slots at the cut, where it now gets one gap |
