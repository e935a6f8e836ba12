# 9802: without the kernel's filter, the peak flood costs blocks

Status: open

Found by a model that measured the sieve.

**Trigger.** `bench/node.py peak-flood-no-rights:3`: a lone node on eight cores has large socket buffers, but no right to load the filter.

**How it shows.** With AVX2, two runs kept 11 and 14 of 15 blocks, on 7.4 cores. 0.7.0 kept 0 to 4.

**Cause.** Reading 2.4 million packets a second from sockets takes nearly all eight cores.

**A fix to try.** Drop junk with a classic BPF program, which needs no rights. A prototype kept 14 or 15 blocks that way, on five cores.
