# A whole block whose slot closes while it is handed over

A model reading 0.6.0 suspected `feed_late`. If a fetched block's slot is open, its sets go to the owner, and repair hears that the block was taken. The owner discards them if the slot closes in between.

**It costs time, and no block.** Repair does not learn from that answer what the log has. It drops the holders' offers either way, and takes the slots that it lacks from the sequencer. The answer only credits or blames the holders, and counts one block towards an outage's budget. The closed slot still wants a late block, so the next survey offers it again.

**Measured.** A temporary fault made a node take a closed slot for an open one, once. In three runs, `old_slot_gets_news.py how=trimmed` gave the `late` and forwarded each fragment once. It took 22.5 to 22.9 s, and 21.6 s in one run without the fault.

| Option | Outcome |
| --- | --- |
| Answer that the block was not taken | Worse. Repair would blame honest holders for withholding it, and would still wait for a survey |
| Read the draft a second time, as a late block | Not built. It would save the second transfer, which matters on a slow link |
| Leave it | Chosen. The slot must close during the handover itself, which twenty earlier tries never showed to do harm |
