# Figures after 0.7.0: the ring, the sieve and seats

[The senders](testnet-senders.md#senders-for-the-peak-flood) that made these runs possible have their own entry.

## Before the ring

The fixes after 0.7.0 were timed together, as 4343e1fd against 2c857a7d, with AVX2, in three alternating runs. They cost 1.9% more CPU.

| Load | 4343e1fd | 2c857a7d |
| --- | --- | --- |
| Full load: p99, ms | 1.9–2.6 | 2.1–2.6 |
| Full load: cores | 1.79–1.99 | 1.83–2.06 |
| Early ranges: p99, ms | 0.8–0.9 | 0.8–1.0 |
| Peak load: p99, ms | 3.5–3.8 | 3.5–3.8 |

## Was 0.7.0 worse in the flood than 6c29d806?

Bug 8101 said so: 0 to 19% of the blocks, against 16 to 81%. The senders had fallen behind in most of those runs, and the host was busier in two of 0.7.0's.

**With senders that keep up, we could not show a difference.** The diff has two changes that could cost blocks in a flood, so we gave 4bdf6b1c, which still had 0.7.0's reader, a switch for each:

- The shutter drops everything while an overflowing socket is read empty.
- A worker yields its core after each batch of a backlog.

The builds ran in turn on eight cores of a Xeon VM whose other cores were compiling. Cells give the blocks that came, and a star marks a void run.

| Packets a second; blocks | 6c29d806 | 0.7.0 | 4bdf6b1c | No shutter | No yield |
| --- | --- | --- | --- | --- | --- |
| 2.4 million; 15 | 0*, 0*, 0* | 0*, 0*, 0* | | | |
| 2.4 million; 20 | 0, 0, 3* | 0, 0, 0 | 0, 20, 8 | 5*, 20, 10* | 3*, 18, 0* |
| 2.0 million; 15 | 13, 3*, 5 | 8, 3, 1 | | | |
| 2.0 million; 20 | 6, 12, 9, 17 | | 20, 15, 20, 19* | 20, 20, 20, 20 | 20, 20, 20, 20 |

- All builds use 5.5 to 6.5 cores there, and are at the limit of reading sockets. A few thousand drops cost a block, so one build gives 0 or 20 blocks as the host's load changes.
- 0.7.0 had fewer blocks than 6c29d806 in the third row, and a later build with the same reader had more in the fourth. Both are within that spread.
- Neither switch has an effect that stands out from it. My guess from the diff was the shutter, and the runs neither prove nor clear it.
- Bursts and short slots also took more CPU in 0.7.0. From reading alone, the likely cause is that helpers were called after 300 µs and not 600, and stayed until the backlog was gone. That was not measured.

We stopped there, since the ring and the sieve replace that reader.
