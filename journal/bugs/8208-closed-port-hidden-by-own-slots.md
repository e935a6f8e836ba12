# 8208: a closed UDP port is not reported while the node leads

Status: open

Found by a model that ran a chain from the manual.

**How it shows.** With its UDP port closed, a member gets its blocks by repair. Seven of ten runs of `status` said `closed_firewall`, and three said `receiving`.

**Cause, from reading.** `status` sees that all packets of its second came by repair. The host's own fragments count as packets too, and the status has no count of them to subtract.

**What is fixed.** `keelway slot` said of a skipped slot only that it might have been skipped or missed. It now names the next block's link that passes over it.
