# 9801: a long peak flood can cost a few blocks

Status: open

**Trigger.** A lone node with the kernel's filter gets the peak flood for minutes, on eight cores without AVX-512: `bench/node.py peak-flood:600`.

**How it shows.** One run of 610a68fa lost 11 blocks of 3,000, the first in its 96th second, and the sockets dropped 1.25 million packets. The senders were at most 89 ms late. Runs of 3 s lost none.

**Cause.** Not known. The VM's host took cores away during that run, so a stall may have overflowed the ring, after which the node reads the dearer sockets. Fixes to the sieve have come since, and the run was not repeated.

**What to try.** Repeat it on idle cores, and then with pauses of 20 to 100 ms. See [the figures](../figures-of-the-ring.md).
