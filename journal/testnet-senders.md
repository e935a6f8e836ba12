# Really offering the load

All figures are from a 32-core AMD EPYC VM that was also running builds and other tests, often on every core. They show
what broke, and are not the product's figures.

## One sending thread was not enough

I sized a thread for 260,000 packets/s, from an earlier measurement of 400,000 to 600,000 on another machine. The first full-load run passed, and its
own count showed 212,063 packets/s, with the sender 4.7 s late. Had the rate been assumed, that would have gone in the docs as a pass at 300,000.

My first guess was signing, which was slow too on the stock libraries. Going from two signers to four did not cure it: 188,850 to 281,231 packets/s.
`top` then showed the sending thread at 99%, sending about 180,000 packets/s. Its profile was flat: `memmove` 10%, `skb_set_owner_w` 6%, nothing else over
4%. On loopback the sender runs the receiver's half of the stack too, and frees buffers that another core touched. There was no hot spot to remove.

| Packets/s planned for a thread | Run | Offered | Latest packet |
| --- | --- | --- | --- |
| 260,000 | full load, mixed shapes | 254,356 | 2,393 ms |
| 90,000 | the same | 302,727 | 2.8 ms |
| 260,000 | full load and 500,000 bogus a second at one set | 739,263 | 2,471 ms |
| 90,000 | the same | 800,226 | 2.8 ms |

A set's packets all stay on one thread, so the k-th position is still known in advance and stamped just before its system call.

With other work on every core, even these threads waited for a core half of the time (`schedstat`), fell seconds behind, and caught up in bursts that
overran the node. One such run averaged 300,164 packets/s while 3.7 s late, so the mean rate alone proves nothing. The report gives the worst lag beside
it, and says so in words when it passes a slot.

The testnet blamed the node twice for its own lateness. It counted `--settle` from the planned end, so blocks not yet sent were "incomplete". And with 2,500 nodes its leader
gave up on a submit after 2 s, which lost 11 of 30 blocks. On one machine a late sender now delays the test and never skips a slot.

## 2,500 processes on one machine

30 blocks of 20 kB, no lies and no noise. Spread is the median over blocks, from the leader's send until the consumer has the `block` event.

| Nodes | Folder on | To 50% | To 99% | To all | Packets/s in, median | Relay out, median and worst kB/s | Worst RSS | Complete |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | tmpfs | 5.2 ms | 5.8 ms | 5.8 ms | 165 | 165, 327 | 13.8 MiB | all |
| 250 | tmpfs | 19 ms | 21 ms | 21 ms | 160 | 189, 453 | 14.0 MiB | all |
| 2,500 | tmpfs | 623 ms | 672 ms | 754 ms | 160 | 193, 563 | 15.1 MiB | all |
| 2,500 | one ext4 disk | 9.2 s | 10.2 s | 11.3 s | 160 | 193, 563 | 15.6 MiB | all |

Traffic and memory are flat. The times are the machine's, not the tree's: 2,500 nodes at 0.007 to 0.010 cores each take most of its cores, and on one disk a single
sync took up to 10.4 s.

```sh
keelway testnet --dir TMPFS --nodes 2500 --seconds 12 --noise 0 --lies --block-bytes 20kB --start-in 29 --interval 4 --node-arg=--log-limit=1200KiB
```

## Senders for the peak flood

The figures of 0.7.0 in the peak flood were void: in most runs the senders fell behind, so nobody knew what load the node had got. The rest of this file is from a
32-core Xeon VM (Sapphire Rapids class, Linux 7.3) whose other cores were compiling.

Eight threads sent 1,228-byte packets for 0.7 s to a socket whose filter dropped them. The time includes the kernel's receiving.

| Way | µs a packet | What the node would see |
| --- | --- | --- |
| `sendmmsg` on loopback, as before | 1.80 | single datagrams |
| The same through a veth | 2.53 | single datagrams |
| Segmentation offload, 16 to a batch, on loopback or a veth | 0.73, 0.76 | whole batches if it has GRO on; else one route look-up for 16, one source and one size |
| The same, cut by the veth: 4, 8, 16, 32 to a batch | 1.43, 1.04, 0.84, 0.82 | single datagrams, but runs with one source and one size |
| **Whole frames from a packet socket, on a veth** | **1.25** | single datagrams, each with its own source and size |

Batches are cheapest, and the ring's prototype used them. We chose frames, since batches make the load easier than a real attacker's: they would need padding, would put sources in runs, and would hide part of the kernel's work.
So the kernel's cores in our tables are not comparable with the prototype's. A frame has no UDP checksum, which a real card would check without the CPU.

Frames alone were not enough. Each row adds one change, against a node that reads sockets. That is the dear case, since each buffer is then freed on another core.

| Change | Packets over 20 ms late in the peak flood | With forgers who hear the feed |
| --- | --- | --- |
| Frames | 8%, 77% | 21% |
| The run's session gets a higher weight than the compilers' | under 1% to 28% | 12% to 17% |
| Each sender has a core of its own, and the signers are at nice 8 | 0 to 9%, mostly 0 | 11% |
| The forgers' trees are hashed in vector lanes | | 0 to 4% |

- I first blamed the forging. It is a fifth of a hostile thread's time, and the kernel is the rest.
- The compilers ran at idle priority, and still took half of the senders' cores. With `sched_autogroup_enabled`, a policy counts only within its own session.
- The senders' cores were then a quarter idle, and threads were still 100 to 280 ms late. On a machine with no idle core, the scheduler leaves two busy threads on one core for that long.

A run is void if 1% of its packets leave over 20 ms late, or one over 400 ms. The worst lag alone, which we used before, calls a good run void for one stolen time slice.
It does not change the verdict, since a late sender is no fault of the node's and a wrong byte is one in any run.

## What the round loads leave open

The contract fixes the round load's sizes, lags and rate. These choices were ours:

- A round has 5.5 to 10 MB, which gives the stated 850,000 packets a second. One block in eight has 1 kB.
- Keys change every 32 rounds, in all seats at once. Fixed keys would hide the cost of building signature tables.
- The quiet load's "surges of twenty times" are of single blocks, one in fifty. A whole round of twenty times would be twice the round load.
- With one seat, every fourth block has a parent from before the run, so that branches can be signed apart. With 16 seats that parent would be out of reach after 204 s. So each seat has one unbroken chain, and the signers share the ids.
