# Reading 0.8.0 against the sources that it relies on

A model that wrote none of the code checked its assumptions about the kernel, Agave and the gRPC libraries. *Ran* means a run on real programs, and *read* only the source.

## The kernel

The filter had only met new verifiers. So Debian's 6.1.0-61 and 6.12.124 were booted in QEMU, once for the port's tests and once for two nodes. 5.15, 6.8 and ARM were not run.

| Assumption | Verdict | By |
| --- | --- | --- |
| The verifier takes the programs, and they judge as the rules do | Holds | Ran: 48 of the port's 49 tests on each. 6.1 skips the link's three, and the one for 2,500 tickets |
| The 49th test's socket holds 10,000 datagrams | Not at the default `rmem_max`. The test now skips there | Ran |
| `CAP_BPF` and `CAP_PERFMON` are enough, with `unprivileged_bpf_disabled = 2` and 64 KiB of locked memory. Every thread then gives them up | Holds | Ran, on both |
| A node without them falls back to sockets | Holds | Ran, on both |
| A ticket program too large for `optmem_max = 20480` is cut short and reported | Holds | Ran, on 6.1 |
| Linux 5.12 has the atomic instructions | **Only on x86.** ARM's JIT got them with 1902472b4f, in 5.18. The manual and `status` now say so | The commit's title and date |
| The service's `SystemCallFilter` and address families allow all that a node does, AIO included | Holds | Ran: the 96 calls that `strace` saw over a start, a block, a reload and a stop, against systemd 252's groups |
| Seals, the doorbell's flag and the tail are ordered on a weak CPU. AIO waits for each write that began | No fault found | Only the project's code was read |

## Agave 4.4.0

All were read. With the fix, `testing/agave/run.py` passed once against a real validator, under Tower and Alpenglow.

| Assumption | Verdict | Where |
| --- | --- | --- |
| What a repair request signs. A stranger's first gets a ping, and a pong counts for one key and address | Holds | `verify_signed_packet`, `check_ping_cache`, `PingCache` |
| Repair serves 12 MB/s, and a tenth while leading. A ping is repeated after a second at the soonest | Holds | `serve_repair.rs` |
| A contact lasts 15 s, and gossip holds 8,192 keys | Holds | `crds_gossip_pull.rs`, `cluster_info.rs` |
| An unstaked contact spreads on a large cluster too | Holds | `should_retain_crds_value` |
| Turbine's trees are drawn every 5 s, with a fanout of 200 and one node at each IP address | Holds | `cluster_nodes.rs`, `retransmit_stage.rs` |
| A marker's tags, and that a wrong length makes it invalid | Holds | `block_component.rs` |
| The leaves of the Alpenglow id | Holds | `build_double_merkle_tree` |
| A batch ends only at a set's end, and two updates kill a slot | Holds | `shred/filter.rs`, `should_write_parent_info` |
| An `UpdateParent` needs a header, and may span fragments | **Wrong**: bug [10440](bugs/10440-update-parent-without-header.md) | `replay_stage/update_parent.rs` |

The first reading had stopped at the blockstore. The mismatch was in replay, which never looks at the bytes that a marker voids.

## gRPC

With grpcio 1.86, grpc-js 1.14 and h2 0.4.21. Keep-alive over a slow or cut link was not run.

| Assumption | Verdict | By |
| --- | --- | --- |
| An idle channel works at the first call after the node restarts | Holds | Ran: 6 of 6 in Python |
| A block of 2,000 tiny batches gets through, also past a paused node | Holds | Ran, in Python |
| The empty frame that ends each grpc-js request is free. Otherwise h2 would hang up at the 101st | Holds | Read `streams.rs` |
| A call to loopback takes no proxy | **Wrong** in Python: bug [10441](bugs/10441-python-token-goes-to-proxy.md) | Ran |
| Any number is a timeout | **Wrong** in Python: bug [10442](bugs/10442-python-endless-wait-never-produces.md) | Ran |
| Short reads keep small frames within h2's budget | **Wrong**: bug [10443](bugs/10443-tiny-produce-messages-close-the-connection.md) | Ran |
| grpcio sends a token over local credentials | Holds today. Its experiment `local_connector_secure` refuses to, so Python's `http://` URLs would need plain metadata if that became the default | Ran |
