# 10180: a forger's pulses keep a lone node dropping slots after an overload

Status: fixed

Found by a model that tested the kernel's dropping of slots. No release has it.

**Trigger.** A node without peers has been overloaded once. A forger then sends a pulse just before each slot, which fills over a fifth of the ring and sockets but overflows neither.

**How it shows.** On one core, with pulses of 48,000 packets, two runs lost 8 of 10 and 8 of 8 honest blocks. The same pulses cost none without the first overload, and none before queues shut early.

**Cause.** For a second after it has opened, a queue shuts at a fifth of its room, and each such shut began that second anew. The slot that began meanwhile lost its start, and was given up.

**Fix.** A queue does not shut early in a flood. It is only narrowed then, until it really overflows.
`flood_outruns_node.py case=memory` kept 12 and 12 of 15 blocks before, and 15 and 13 after. The machine was busy and the senders fell behind in all four runs, so those show little.

**Test.** `a_forgers_pulses_that_fit_the_buffers_do_not_prolong_an_overload`, and `pulses_shut_out_slots.py`.
