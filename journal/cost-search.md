# Searching for the costliest slot

Attacks on delay came later: see [search-for-delays.md](search-for-delays.md).

## The problem

Version 0.2.0 survived every attack that the testnet knew, and each new one that somebody thought of broke it. A list of attacks can only hold what has been thought of.

## Decisions

**Choices, not bytes.** A coverage-guided fuzzer finds wrong answers in a few small sets, but cost needs thousands of sets that all do the same thing. So an attack is
fourteen choices, each from a short list. Half of the draws for a rule leave it unbroken, since one conflict abandons the slot and hides what the other choices cost.

**Keep the worst for each cost, and vary it.** On 0.2.0, one round of variation took the worst number of events from 148,375 to 173,256, and of relayed fragments from 327,660 to 350,030.
Random draws had already passed each bound that was passed at all. An attack's name is its chain of seeds, so one that was picked for its CPU time, which varies, still replays.

**The simulator's nodes, not processes.** An attack takes about 1.3 core-seconds, and every cost but CPU is exact. The price is that queues never back up for lack of CPU or disk, so real
latency is left to the testnet. A search of real processes was only reasoned about: at seconds of a whole machine for each attack, it would try a hundredth as many.

**Memory is what the allocator gets back** when the node is dropped, not what its own accounts say. That showed the buffer pool holding 117 MB while no set was counted.

## What it found

On the core of 0.2.0 (at 30996f1), 24 of 104 attacks passed a bound.

| Cost | 0.2.0, 104 attacks | At 215292e, 832 attacks |
| --- | --- | --- |
| log | 365 MB | 139 MB |
| disk reads | 606 MB | 40 MB |
| fragments relayed | 350,030 | 196,606 |
| events | 173,256 | 46,734 |

Three causes were not on the list of known attacks:

- A set that is dropped for memory and sent again was logged again each time, without end.
- Parity that the node rebuilt for sets sent as data alone was relayed, whatever its indices.
- A flood pushed out the host's own set while the host was still submitting it, and then nobody had the block.

The costliest slot for CPU keeps 10,000 sets open and feeds them in turn: 14 to 16 µs a packet, against 4 to 5 for an honest block. Its profile is flat, with the allocator first at about a quarter.

## Wrong guesses

- Honest sets were first sent over 200 ms, as in the simulator. Beside a flood they were then rightly dropped as the oldest. At full load a set takes under a millisecond.
- CPU for each packet picked slow attacks, whose cost was idle steps and budgeted searches for shapes. It is now a share of a core.
