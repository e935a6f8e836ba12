# 9802: without the kernel's filter, the peak flood costs blocks

Status: limit

Found by a model that measured the sieve.

**Trigger.** `bench/node.py peak-flood-no-rights:3`: a lone node on eight cores has large socket buffers, but no right to load the filter.

**How it shows.** With AVX2, two runs kept 11 and 14 of 15 blocks, on 7.4 cores. 0.7.0 kept 0 to 4.

**Cause.** Reading 2.4 million packets a second from sockets takes nearly all eight cores.

**Partly fixed.** Only 4% of that flood is junk, so a classic BPF program [drops finished slots](../past-the-cpu.md) in its place, once the sockets fill. Five runs then kept every block, on 5.0 to 5.7 cores.

**Why it is a limit.** A flood that names the newest slots passes that program. Reading 2.4 million packets a second at 1.2 µs takes 2.9 cores, honest work 2.3, and 1.4 million aimed forgeries at 1.6 µs another 2.3. That is 7.5 of 8, so one stall overflows the sockets.
Three such runs kept 15, 11 and 13 blocks of 15 on 7.4 cores, where they had kept 7, 1 and 5. The contract promises every block only with the filter.

**Test.** `flood_outruns_node.py case=rights`.
