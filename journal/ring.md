# The kernel's filter and the ring

## The problem

A lone node on eight cores delivered 0 to 19% of its blocks in the peak flood, on seven cores. A profile put 3.3 of those in `recvmmsg`, which costs 1.25 µs a packet, and half of that even if it copies nothing.
Four in five honest packets at peak load are not needed at all. So the packets had to reach the node without a system call, and the needless ones not at all.

A prototype had shown that an eBPF socket filter can do both. It had no tickets, IPv6, GRO, sleep, forgetting or tests. [The manual](../docs/internals/floods.md#the-kernels-filter) describes what was built from it, and the sieve is the other half.

## Figures

`bench/node.py peak-flood:3`: a lone node on eight cores of a Xeon VM, 2.42 million single frames a second over a veth, and the log on disk. **Compilers kept the machine's load at 45 to 110 throughout**, so trust the cores, and not the p99.
The sieve was its first version. Rows of three runs were taken in turn. A run is void if its senders fell behind.

| Source | Blocks of 15 | Node's cores | Kernel's cores | p99, ms |
| --- | --- | --- | --- | --- |
| Sockets, with the same rules in the node; one run | 14 | 6.6 | 3.3 | never |
| **The socket filter and the ring** | 15, 15, 15 | 2.0, 2.5, 1.8 | 3.1, 3.4, 3.1 | 84, 8.4, 9.0 |
| The same, sealing cells with a plain store | 15, 15, 15; the first two void | 2.8, 2.4, 1.8 | 3.3, 3.4, 2.9 | 15, 51, 11 |
| **At the link's ingress** | 8 (void), 15, 15 | 5.1, 2.3, 2.4 | 4.2, 2.1, 2.1 | never, 11, 9.5 |
| The same with a plain store | 15, 15, 15 | 2.9, 1.9, 2.0 | 2.4, 2.2, 1.9 | 94, 27, 172 |
| XDP; all void, at 0.85 to 1.28 million a second | 9, 15, 15 | 2.3, 3.0, 2.8 | 1.1, 1.1, 1.1 | never, 737, 121 |

By itself the ring takes the node from 6.6 cores to about 2, and leaves the kernel's as they were. The link's ingress then takes a third off the kernel's.
At peak load with no flood, one run took 1.25 + 1.0 cores.

Five million a second was not reached on that machine: the senders gave 2.7 to 3.65 million, and the node kept 12, 3 and 0 of 15 blocks. In those runs the ring had overflowed, and probably in the one with 8 blocks above, which also left 9,003 packets uncounted when it ended. See the next section.

With the fixes of the next section and of the sieve, at a load of 60 to 70, one run each:

| Case | Million packets/s | Blocks | Node's + kernel's cores | p99, ms |
| --- | --- | --- | --- | --- |
| Peak load | 1.02 | all | 1.6 + 1.2 | 11 |
| The peak flood; void by 6% | 2.41 | all | 2.3 + 3.6 | 17 |
| The same at the link | 2.42 | all | 2.3 + 2.4 | 11 |
| `five-million` at the link; void | 3.98 | all | 3.0 + 4.3 | 11 |
| The peak flood without rights; void by 3% | 2.41 | all | 6.7 + 4.6 | 78 |
| The peak flood at `memory-limit = "256MiB"` | 2.42 | none, as on 0.7.0 | 2.1 + 3.1 | never |

## Choices

**A full ring overflows into the sockets.** The prototype dropped, and took 168 to 252 MB outside the limit to ride out 60 ms. The sockets already hold 0.7 s of full load, and the node promises to lose nothing in a pause that they ride out.
With them behind it, 48 MiB of ring is enough, a stalled worker's cells stop nobody, and the socket path stays in use on every node.

- A filter can only cut a packet's end off. So it takes a GRO batch from its last datagram to its first, and returns the length of what it could not place.
- The first reader took the sockets' packets as soon as it saw an overflow. A test showed them coming a whole ring early, which would tear sets apart. It now takes whichever source has the older packet.
- **Wrong guess:** that a node would then always catch up. In a flood, oldest-first keeps the ring full, so everything comes by the sockets, which cost too much. One stall could so last for good. In a flood the reader now takes the ring first.
- **Another:** that half a ring is room enough for the sieve. One parked packet holds all the cells of its read, so after a pause the ring ran out at 2,700 parked packets, and the rest were turned away. The few parked packets of a read are now copied. [9742](bugs/9742-full-pool-stops-reading.md) and [9720](bugs/9720-copies-hide-needed-cells.md) came from the same seam.

**One ring for each queue, and no lanes.** The prototype picked a lane by signature, and spilled when a forger aimed at one. That was written again, and deleted unrun once all workers shared one sieve.
The cost is one head that all CPUs add to: a tenth of the program's own time in a profile at 3.6 million a second. Half was the exchange that seals a cell, and a sixth the miss in the table of finished sets.

**The seal is an exchange on every CPU.** aarch64 needs the barrier. On x86 a plain store would do, and the profile promised much, but the runs above show no gain: the wait for the cell's cache lines only moves to the next atomic.
So the tested program is the one that runs everywhere. It has not been run on aarch64.

**Tickets stay with the classic program.** That already picks the queue, needs no rights, and is tested. Each queue's sockets just get a filter for that queue's ring. Ticketed packets are never filtered, because witnesses
and suspension look at duplicates. A member so copies its ticketed duplicates, which the kernel could have dropped; that was not measured.

**The table of finished sets compares exactly, with no lock.**

| Option | Why not |
| --- | --- |
| One word with a keyed hash | eBPF has no wide multiplication, and a collision is a lost block |
| Four plain words, as in the prototype | a torn entry can pair one set's name with another's signature, and a leader can sign one tree for both |
| A sequence lock | eBPF has ordered loads only from Linux 6.15 |
| Emptying it whenever a slot closes | old repeats would nearly always miss |

So each word of the signature is XORed with a salt, made of the set's name and its slot's count of forgettings.

**The program checks the whole header before it calls a packet a duplicate.** That makes the counts equal with and without it. If a check fails it keeps the packet, so a mistake there errs on the safe side.

**A sleeping reader is woken through a BPF ring buffer** whose records say nothing. Passing one byte to the socket would be as cheap, but does not work from a link.

**The rights go by a signal to each thread.** Capabilities are per thread, and the port is bound after the first threads start. A thread that kept the rights until then could be one too many for the process's limits.
With `CAP_BPF` alone the verifier refuses the program. That was not pursued, since it would also add speculation barriers.

## The link's ingress, and XDP

Both were built from the same instructions, in the commit "Let the filter run at a link's ingress, or as XDP". The next one to touch that code removes XDP.

- XDP on a veth runs before packets are spread over the receiving cores, so the senders did its work and fell to half their rate. For each packet it cost 0.9 to 1.3 µs, where the ingress cost 0.9.
- On loopback it also saw a GSO batch as one datagram, with no way to tell, and so lost the others.
- On a real card XDP would save the kernel's packet buffer, and should win. None was at hand.

The ingress is the switch `filter-link`. It is off because it bypasses the firewall.

## What it costs

- Linux counts each packet that a filter takes as a drop and a UDP error. The node subtracts its own count, but operators' alerts on `InErrors` will fire. Two checks read that column too, and had to change.
- The ring is resident, and comes out of the sets' memory: 48 MiB on a lone node and 23 on a member.
