# 11037: a forger can hide an equivocation

Status: open

Found by a model testing the packet path.

**Trigger.** A fragment of a block's second version comes only once or a few times, in one of three cases.

- The block has left the window, and a forger sends 1,200 or more fragments of old slots a second.
- The block is in the window, and a forger sends 280,000 packets a second in groups of 15.
- The slot is in the window, but the node has closed it to make room for one key's many tiny sets.

**How it shows.** The conflict is never reported. In the first case, 3 to 16 of 20 were hidden, with no `overload`. In the second, 8 of 20 were, with `overload`.

**Cause,** by reading. `old_packets.rs` in the node keeps 64 unchecked packets, and each check rests 50 times as long as it took. The second case is bug 12302's. In the third, packets of a closed slot inside the window are not held against the log.

**A fix to try.** Check old packets' signatures first, at the workers' pace, and pace only the searches of the log. Send a closed slot's packets the same way.

**Test.** `forger_hides_equivocations.py` shows the first case.
