# 9801: a long peak flood can cost a few blocks

Status: open

**Trigger.** A lone node with the kernel's filter gets the peak flood for minutes, on eight cores without AVX-512: `bench/node.py peak-flood:600`.

**How it shows.** One run of 610a68fa lost 11 blocks of 3,000, the first in its 96th second, and the sockets dropped 1.25 million packets. The senders were at most 89 ms late. Runs of 3 s lost none.

**Cause.** Not known. The VM's host took cores away during that run, so a stall may have overflowed the ring, after which the node reads the dearer sockets. Fixes to the sieve have come since, and the run was not repeated.

**Since then.** A flood that fills the sockets now has its old slots [dropped in the kernel](../past-the-cpu.md), which ends the state in which such a node stayed behind. One run of 110 s on the same kind of machine, with a pause of 40 ms every 3 s, kept all 548 blocks. The ten minutes were not repeated, so this stays open.

The unverified queue has since been [rewritten](../pressure.md). On a host that took a part of the cores, runs of 2 s of the peak flood lost blocks both before and after that, with a million packets dropped at the sockets. So a host that takes cores away is enough to explain the loss. The ten minutes have still not been repeated.
