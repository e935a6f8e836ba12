# 3019: a reload can overlook another program's port

Status: fixed

Found by a model that traced why `the_stated_footprint_is_what_a_node_takes` failed now and then.

**Trigger.** Other programs open and close UDP sockets while `/proc/net/udp` is read.

**How it showed.** The test counted 3 of a node's 8 sockets. The node's own check of a wider address overlooked a taken port in 625 of 2,000 tries, and would then call a restart safe.

**Cause.** Linux gives that table a page at a time, and goes on by counting rows from the start. If an earlier row has gone meanwhile, one is skipped.

**Fix.** The test and the testnet take a node's UDP sockets from its descriptors, and read the table until it has shown each. That is exact.
The audit looks for sockets that it knows nothing about, so it takes all that 16 reads show.
The node takes 16 reads that show its own socket. All rows of a port are together, so such a read misses another only if a page ends just among them.

**What did not work.** The first test churned ports that the kernel gives out, and passed without the fix: the table is in the order of ports, and those came after the one sought.
Any 16 reads were too few for the node: beside the audit they overlooked the port in 2 of 2,000 tries.
The test once found its own address taken, most likely by a second run of it. Each run now has addresses of its own.
`sock_diag` would be exact, but it needs a netlink socket and a kernel module, and a sandboxed node may have neither.

**Test.** `another_programs_port_is_found_while_other_sockets_come_and_go`.
