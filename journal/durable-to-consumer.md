# From a durable commit to the consumer

## The problem

In 0.4.0 this part took 57–62 µs to reach the API and 112–117 more to reach the consumer, and 600 to 1,000 µs in the slowest 1%. The floor's socket takes 50–70.
Twenty consumers had a p99 of 47 to 1,500 ms. A cursor cost 5 ns a byte, and can have 12 kB.

Figures are from idle 32-core EPYC VMs, three runs each, unless a line says otherwise. "The bench" is `cargo bench -p keelway-api`, which times only this part.
Each variant was an environment switch in one build. "Before" is 6a503a0.

## The result

| The bench, µs | Before: p50, p99 | After |
| --- | --- | --- |
| One consumer | 109–152, 300–432 | 60–66, 189–218 |
| Twenty | 485–19,608, 50,000–120,000 | 226–293, 668–770 |
| 4:4 sets beside 295 open slots | 409–900, 1,690–13,081 | 136–188, 399–602 |
| 6 MB at once | 1,800–2,587, 4,334–5,963 | 1,920–2,132, 4,098–4,953 |
| Cores for one consumer: the node's side, the client | 0.28–0.30, 0.12–0.13 | 0.17–0.18, 0.08–0.09 |
| Backlog from the disk, GB/s | 1.74–2.46 | 1.37–2.64 |

The third and last rows were measured with shared sets, which are described below. The twenty had two consumers served by the syncing thread; now there is one.

| A whole node, `bench/stages.py lone:5`, µs: mean, slowest 1% | Floor | 0.4.0, on another day | Now |
| --- | --- | --- | --- |
| Until the API has it | 0, 1 | 57–62, 320–399 | 14–15, 33–79 |
| Until the consumer holds it | 49–60, 59–85 | 112–117, 264–583 | 93–99, 140–177 |

`bench/compare.py consumers:5` gave a p99 of 2.7–3.7 ms over all twenty, beside 1.6–2.2 for one, on 3.2–3.3 cores.

## Each change by itself

**The syncing thread writes to the socket.** With only this switched off, p50 is 118–148 µs and not 63–73, and the node's side takes 0.1 cores more.
Most of what is left is the kernel: a write costs the syncing thread about 52 µs, and merely waking the API's thread costs it 33. A wake-up is that dear on these VMs.

- The first form had a time budget of 80 µs. A cold write often passed it, and the poll that follows the write then woke the API's thread for nothing. A count of polls is steadier, and can be tested.
- It first served two consumers. The syncing thread is the node's bottleneck, and the second write cost it more than a wake-up does.
- A connection's tasks share one lock, which that thread only tries. Otherwise it could wait inside HTTP/2 for an API thread that has lost its core.

**The client reads in the caller's task.** It uses the `h2` library directly, and decodes a message where the kernel put it. Its CPU fell by a third, of which some is due to the server's change:
with the API's thread writing, it is 0.11–0.12 cores. The hop that it saves on a runtime with several threads was not measured apart.

**A cursor's text is patched.** Writing it anew took 0.82–0.92 cores for 4:4 sets beside 295 open slots. Now the whole node's side takes 0.39–0.44, and a cursor costs 0.9 ns a byte, which is its copies.
With a short cursor the gain is small: an event of 1 kB takes 3.4–4.2 µs, from 3.6–4.7, and its profile is flat. So events are not free, and a liar's backlog still needs a bound.
A new, smaller format was ruled out, since a 0.4.0 node must read a cursor during an upgrade. Sending only the changes would help no stock client.
Every mutable use of a cursor's part marks it as changed, so the patch can't miss one, and debug builds compare each text with a fresh one.

**More API threads.** A socket write costs about 0.5 ns a byte: two copies, the kernel's pages, and waking the reader. Twenty consumers take 2 GB/s, which is just what one thread can do.

| Threads | The bench with twenty: p99, ms | `many_consumers.py`, a node on four cores: p99, ms |
| --- | --- | --- |
| 1 | 4.3, 5.6, 38 | 142, 1,719, 2,099 on a contended host |
| 2 | 0.6, 0.9, 1.2 | 5.6, 10, 25 |
| 3 | 0.7, 0.7, 1.5 | 62, 109 and one failure, on that contended host |
| 4 | | 5.4, 26, 39 |

So a node on four cores has two, and a larger one three. On the contended host, two threads gave 101, 102 and one failure. In a failure the consumers fell out of the log's memory,
all read the disk, and had not got the last blocks when the script ended. On a busy shared machine, two threads gave 12 to 195 ms. So this load has little to spare on four cores.

## What did not pay

**Sending sets from their own memory** (1ffab9e, removed in 8f5489c). A custom `BufMut` turned large fields into slices of a vectored write.

| p50 and p99, µs | Shared | One copy into a reused buffer |
| --- | --- | --- |
| One consumer | 63–73, 219–249 | 60–66, 189–218 |
| Twenty | 258–373, 665–1,456 | 226–293, 668–770 |
| 6 MB at once | 1,793–1,831, 3,874–4,252 | 1,920–2,132, 4,098–4,953 |

It gains a tenth in a burst and nothing live, probably because the first read of the bytes is what costs. And a stalled consumer could keep up to seven of the pool's pages, which is 1.3 MB where 0.5 is charged.

**Encoding once for all consumers** was not built. Each consumer has its own cursor and may get other events, and the rest of the encoding is that one copy, which the table shows to be nearly free.

**Serving a crowd once a millisecond**, to save wake-ups, took the API from 5.3–5.6 core-seconds to 5.0–5.5 in `many_consumers.py` on a busy machine, with no clear change in p99. The cost is in the bytes.

**Page faults** were not what slows a burst in the bench: it takes about as long as before. 6 MB takes 4 ms, which is the socket's 0.65 ns a byte.
`late-set:5`, which releases 20 MB, has a p99 of 23–30 ms. The socket explains about 13 of that, and the rest was not traced.

## Untried

- The kernel's copy and pages are over half of a write. One copy into a pipe, and then `tee` and `splice` to each socket, would pay them once for all consumers. The writes would have to bypass the `h2` library.
- A shared-memory ring would remove most of a burst's 4 ms, and of the twenty consumers' 1.5 cores. An earlier one is in [grpc-or-plain-frames.md](grpc-or-plain-frames.md).
- Live, the two stages are about 55 µs above the floor's. That is cold code in HTTP/2 and protobuf on both sides.

## Three faults fixed on the way

**Too many resets.** `h2` reads all that has come before it starts any call, and hangs up once 20 unstarted calls have been cancelled. Raising that limit alone would let a client park any amount of memory.
So a connection now reads 8 KiB, starts those calls at once, and only then reads on. Stock `grpcio` lost its subscription with 50 timed-out calls in a pause of 10 s, and now keeps it with 2,008.
One case is left. `h2` also hangs up on about 260 small unread DATA frames that don't end their stream, and `hyper` has no setting for that. It takes a client that ends each request
with a frame of its own, and that has queued hundreds of calls behind a full socket. The Rust client has a connection for each call, so it can't meet this.

**A stuck consumer showed no lag**, because the client read 8 MiB ahead and the socket holds 2 more. The client now reads nothing ahead, and `status` asks the kernel what the socket holds.
The kernel counts memory and not bytes, so the number of events is an estimate, except that an empty socket is exact.

**Heartbeats** come from the ledger's tick, once that is durable. A timer in the API's thread would go on while the log hangs.
