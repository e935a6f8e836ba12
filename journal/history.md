# History by slot range, and archives

The fill, and how gaps are told, are superseded by [late-for-consumers.md](late-for-consumers.md).

## Problem

After a gap, a validator could only walk back by id, one block a call and newest first. It needs them oldest first, from whichever of 2,500 peers reaches back that far.

## Finding blocks

Reasoned about, and only the last built:

| Option | Why not |
| --- | --- |
| Walk back from a trusted block, then give the blocks in reverse | It holds or fetches the whole range twice, and finds no forks |
| A peer streams the range | A second way to check a block, and one peer decides what is left out |
| Peers list ids, and each is fetched by id | chosen: one check, one spool and one search serve both calls |

Walking forward means that an id comes from a peer and not from a checked child. So the leader's signature is required, where a fetch by id can do without it.
Listings are never evidence: gaps come only from the parent links of checked blocks, and from one block past the range's end.

Each block was a new search with eight handshakes. Connections are now kept between requests, and the peers that list a block are tried one at a time for
the first 250 ms. The search for a rare block doubles from 8 peers to 64 while they say that they lack it. That came from a run of 400 local nodes in which a version was not found in 20 s;
the run was not repeated after the change.

Blocks are fetched one after another. On a long link that is slower than catching up, which asks many peers for many slots at once.

## Filling in the client

A filled block could come as one large event, but then a consumer needs a second code path, and one that stops in the middle gets a repeat. A fetched block now lists its sets,
so the client makes the same `range` events as the log would, and wraps the node's cursor with its own position. The same position lets it finish a slot that a new log calls `lost`.

## The archive's memory

A window of 167 slots of 16,384 sets took 16 bytes a set in the archive, and as much again in the summaries: 88 MB by arithmetic, in no plan.

| Option | Why not |
| --- | --- |
| No list of sets; read segment indexes for each request | A slot spread over the window costs about 200 index reads a request |
| 8 bytes a set | No room for a root's prefix, which a fetch needs to find its first set |
| 12 bytes a set under 15 MiB, and a bitmap for each slot | chosen. A third of the slots hostile still fits. Past that, oversized lists go first and are read from the disk |

A refresh reads a page without the lock, and takes it in only if nobody else has. So a read that hangs blocks no poll.

## A million slots, and a million files

`cargo bench -p keelway --bench archive`, in the optimised dev profile, on a shared 32-core VM that was busy, with warm directory caches. The node was killed before each
restart, had a 256 MiB limit, and read one epoch's schedule.

| Log | From exec to a consumer's first batch, 5 runs | Peak memory |
| --- | --- | --- |
| 1,000,000 slots of one small set, 1.1 GB | 0.23 to 0.37 s | 31 MiB; 95 MiB after a history of 100,000 slots |
| 1,000,000 files, as 33 TB would have | 0.72 to 0.90 s | 20 to 21 MiB |

One old slot took 20 ms at the median and 53 ms at most, in 200 tries. The history of 100,000 slots took 196 s, with the bench at low priority; one of 30,000 slots had taken 18 s.

The number of slots never mattered, since checkpoints are bounded. The number of files did: a start took a `stat`, a string and a map entry for each. That version was not timed.
It now reads only names, and measures the older files in the background. Until then they count as empty, which can only delay trimming. Guessing their size could trim too much,
and a stored list of sizes would be one more thing to keep right across a crash. Larger segments would slow every restart, which reads the newest one whole.

The first runs of that case were wrong. Its sparse files had full size, and a node keeps its log within its disk, so it was trimming them between restarts.

What is left is reading the folder. A cold cache was not timed, and will be slower.
