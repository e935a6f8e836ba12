# The relay's sockets

## The problem

Three faults had one cause: the sender drew lasting conclusions from one destination's error, or saw no error at all.

- Datagrams for a dead machine on the same link wait for ARP, and stay charged to the socket. Twenty of them filled the send buffer, and the relay blocked.
- A null route answers `EINVAL`, as does a route that can't segment. One such peer turned `UDP_SEGMENT` off for all.
- Without `IP_RECVERR`, a send that the device's queue drops is reported as done.

## What it does now

Nothing is remembered about a destination. The segment size is a control message of each send, and a refused batch is tried singly for that send only.

A full send buffer means either a busy uplink, which is worth waiting for, or datagrams that will never leave. The relay waits 100 µs, and if nothing has
drained it takes a new socket.

| Other options, reasoned only | Why not |
| --- | --- |
| A socket for each peer | 2,500 descriptors, and no `sendmmsg` across them |
| A second socket for suspects | The kernel names a dead neighbour only after 3 s, and a peer that came back would share a clogged buffer |
| A larger buffer | Needs root, and 208 KiB for each dead peer |

On a slow uplink that rule takes new sockets too readily, and the device's queue overflows. So `ENOBUFS` is retried for up to 50 ms, if most
destinations of the call got it. The first version counted sends and not destinations, and lost 160 of 6,400 datagrams behind a 200 Mbit/s limit; the test for that is kept.

A tunnel drops without any error, so the relay also paces itself to its listed upload.

## Cost

At 32 times the mean stake, on loopback and a busy machine, under 3% of the relay's samples were in its own code. About 40% were the kernel
building the batch and 25% its route lookup. So the only lever is the number of sends, which is the wait before a round.

| `keelway testnet --member X`, on a machine with all 32 cores busy | Relay threads, cores | Duty done | A fragment leaves in, p50 / p99 ms |
| --- | --- | --- | --- |
| 1 | 0.39 | all | 3.6 / 8.2 |
| 32, `--upload 100Gbit` | 5.3 | all, 6.65 million datagrams a second | 3.3 / 13 |
| The same with `--kernel-segments` | 8.1 | all | 9.0 / 84 |

One fragment for 2,500 members takes about 13 ms of CPU there, so eight threads share each round. With the wait of 2 ms that leaves little of the 5 ms in which a fragment
should leave. A longer wait would save the large member CPU in proportion, and miss those 5 ms for certain. It was not measured.
