# 9802: without the kernel's filter, the peak flood costs blocks

Status: open

Found by a model that measured the sieve.

**Trigger.** `bench/node.py peak-flood-no-rights:3`: a lone node on eight cores has large socket buffers, but no right to load the filter.

**How it shows.** With AVX2, two runs kept 11 and 14 of 15 blocks, on 7.4 cores. 0.7.0 kept 0 to 4.

**Cause.** Reading 2.4 million packets a second from sockets takes nearly all eight cores.

**Partly fixed.** Only 4% of that flood is junk, so a classic BPF program [drops finished slots](../past-the-cpu.md) in its place, once the sockets fill. Five runs then kept every block, on 5.0 to 5.7 cores.

**What is left.** A flood that names the newest slots passes that program. One such run kept 9 blocks of 10.

**Test.** `flood_outruns_node.py case=rights`.
