# 3116: a stall drops whole sets that came as data alone

Status: open

Found by a model testing the log.

**How it showed.** With `memory-limit` at 192MiB, the disk hung while 14 blocks came without parity. The node dropped 1,909 sets that had all their data, for `pressure`. With parity it dropped no whole set. That breaks promise B7.

**Cause.** A search for a shape waits for room among the reports. Until then its set passes for incomplete, so newer sets push it out.

**Fix to make.** Search without waiting for room, and keep a set that proves whole like one with k positions. The owner must also remember where the last found set's parity ends, since the sequencer stalls with the disk.

**Script.** `stop_in_stall_data_alone.py blocks=14 stop=late`.
