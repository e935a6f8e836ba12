# gRPC carries the bulk bytes too

## Problem

Consumers take 100 MB/s live, from a node that has 1.5 cores and 5 ms in all, and should read a backlog at
1 GB/s. An earlier trial found that tonic adds about 80 µs and a quarter of a core to plain frames, when each
31 KB set is its own message.

All figures are from `cargo bench -p keelway-api` on a shared 32-core VM, with a load average of 15 to over
100 and other writers on the disk. Tails and backlog speed varied severalfold between runs; medians and CPU
far less. Latency runs from the end of a commit to a consumer on another thread.

## gRPC against plain frames

Both sides send one batch for each commit, about three sets. The plain frames (commit c3ec47e, removed in
ed17649) write the log's buffers to the socket with no copy. Four interleaved runs each:

| | gRPC | Plain frames |
| --- | --- | --- |
| Live p50 | 166–211 µs | 155–169 µs |
| Live, server | 0.100–0.132 cores | 0.094–0.114 |
| Live, consumer | 0.075–0.104 cores | 0.062–0.073 |
| Backlog | 0.86–1.09 GB/s | 0.62–1.25 GB/s |
| Backlog, server | 0.65–0.90 core-seconds a GB | 0.59–0.90 |

The live rows leave out two runs of the frames in which the disk managed under 300 commits a second, against
about 1,050 in the rest.

Batching removed most of the gap. Frames save the node under 0.02 cores and 10 to 40 µs, which does not pay
for a second protocol that no stock client speaks. In a real node at 214,000 packets a second the API thread
took 0.093 cores and made one `writev` a batch. A fifth of its samples were in switching tasks, and a tenth in
`memmove`, which is gRPC's one extra copy.

## Backlog

| Design | GB/s |
| --- | --- |
| Read a batch on a blocking thread, send it, repeat | 0.44–0.79 |
| That thread stays a few batches ahead (kept) | 0.51–1.09 in 16 runs, 3 of them at 1.0 or more |
| The disk alone: `dd`, direct, 2 MiB at a time | 1.4 |

So 1 GB/s is not held on this shared disk, and no run had it to itself. One thread zeroes a buffer, waits for the disk and
checks the checksums, in turn. Next would be to reuse the buffers and check on another thread. Two reads in
flight were not tried, because commits would queue behind them: one backlog reader already takes the
benchmark's writer from about 1,050 commits a second to about 550.

A stalled consumer keeps what was read ahead. Twenty of them added 75 MB to a node, hence four batches and
at most 32 subscribers.

## A wake-up that was not worth removing

The API thread made two `epoll_wait` calls for each `writev` (1,602 and 867). tokio always asks for
writability, and a Unix socket reports it each time the other end reads. A socket that asks only while it is
full (commit 7a438c8, removed in ca53388) took 0.108 cores in its one comparable run, against 0.101–0.103.
It is worth another try only on a quiet machine.

## The commands

On a log of 757 MB, in two runs: `tail` read it at 0.50–0.64 GB/s, and `tail --json`, which hashes each byte
twice, at 0.27–0.33. `tail --from-slot` printed its first line and ended in 20 ms. `fetch` of a 31.6 MB block
took 156 ms.

## Stock Python

grpcio 1.86 sends the socket's path as the HTTP/2 authority, and the server's h2 library resets such a stream
before any of our code runs. The channel option `grpc.default_authority` cures it.

## Shared memory

Commit e2c2df1, removed in 2f2051f, encodes each batch into a 4 MiB ring that the client has mapped, and names it with 8 bytes on a socket. The client
copies the batch out. That leaves two copies of the five on gRPC's way. Both sides were the same program, on an idle 32-core EPYC VM, in three runs each of
`bench/node.py full:5 late-set:6 backlog:8`, with `KEELWAY_RING=1` for the ring.

| At full load | gRPC | Shared memory |
| --- | --- | --- |
| Delivery p50 and p99, ms | 1.2–1.3, 3.2–4.0 | 1.1–1.2, 2.9–3.3 |
| The node's cores | 1.89–2.10 | 1.85–2.11 |
| Backlog, GB/s | 0.82–0.98 | 0.94–1.06 |
| A late set that releases 20 MB: p99, ms | 25, 49, 78 | 17–20 |
| The same, worst of the last second | 14–23 | 12–13 |

The ring is better in one case, mostly in a process's first seconds. It saves no CPU that shows, and the backlog waits for the disk either way.
That is not enough for a second protocol, which would also need refusals, limits and a client in each language. So gRPC stays alone.

## The wake-up, again

The socket that asks for room only while it is full is back, without the second descriptor, which a node near its limit might not get.
It is kept on the earlier count of wake-ups. Its gain in CPU was not measured apart.
