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
