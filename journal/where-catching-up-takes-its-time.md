# Where catching up takes its time

## The problem

After 30 s down at full load, a consumer was current again after 8 to 11 s, against a target of 5. The peers' p99 meanwhile was 15 to 19 ms, against 10.
[A profile](catching-up-by-probes.md#the-cpu) gave 78 µs for each fetched set and a roofline of 23, so most of the cost seemed to be waste. It was not, and nothing that was tried here is kept.

Unless a row says otherwise, four members had four cores each of an idle 32-core Zen 3 VM, with AVX2 and logs in memory.

## The timeline

| Phase, for 3 GB | Seconds | What bounds it |
| --- | --- | --- |
| The start, handshakes, first polls and the ramp | about 0.3 | The first half second has half the rate |
| Fetching, at 380 to 520 MB/s | 5.5 to 7.7 | The CPU. The node uses 3.7 cores, and the live load takes 1.9 of them |
| From the last set until ready | under 0.5 | |
| A subscriber reads what it missed | 2 to 3 | The API's one thread, at 20 µs a set |

| Work for each fetched set | µs | Can it go? |
| --- | --- | --- |
| SHA-256 of 64 leaves and their tree | 41 | No. The roofline of 23 was for AVX-512 |
| The erasure code, and the copy into its shards | 11 | Only by taking a peer's word for the parity, which could hide a leader's bad set |
| The signature | 6 | No. The chain of roots proves the bytes, but the node passes the signature on |
| The rest of the pool: waking, and allocating the log's pages | about 20 | In part |
| TCP, TLS and repair's steps, on one thread | 48 | In part. The cipher takes 5. On loopback, the fetcher's ACKs also run the sender's TCP |
| The log | 18 | No |

So about 85 of 145 µs are needed, and reading takes about 20 more. For 97,000 sets on two spare cores, that is 5 s. The target is this machine's roofline.

## What was tried

The commit "Try six ways to catch up sooner, each behind a switch" has them all. The first three ran in turn in one cluster, fed through the tree. A wiped member fetched a window of 3 GB each time.

| Change | Ready after, s |
| --- | --- |
| None | 7.7, 7.2, 6.5 |
| The newest 3.2 s of slots come as whole sets too, and not as fragments | 6.4, 7.3 |
| No pace while answers wait for the node itself | 7.2, 6.2 |
| No limits on the ledger while no consumer is let in | 8.0, 6.2 |
| All three | 7.7, 7.2, 5.7 |

Every variant got quicker as the run went on, by more than any of them differs from the others. We had expected 15% from the pace alone. But on a full CPU, the pace evidently leaves little idle.
With eight AVX-512 cores and no live load, on a busy machine, 2.2 GB took 5.0, 4.7 and 4.6 s with none, and 5.1, 3.6 and 4.8 s with all three.

The other three aim at the thread for peers. They ran three times each on that busy machine, with no live load.

| Change | That thread, µs a set | Its price |
| --- | --- | --- |
| None | 46, 48, 44 | |
| Reads of 128 kB, and not 32 | 48, 48, 42 | Up to 14 MB |
| Sets stay in their frame, with no copy | 49, 47, 43 | A liar's one small set pins a whole frame |
| 512 indices a request, and not 256 | 41, 42, 40 | Twice the memory for answers |

The last saves about 3% of a set's cost, which is not worth that memory.

## Two faults of the rig

- **Fresh memory.** A log in memory pays for each page that the VM has never touched. In a new VM, 12 s down took 14.7 s and then 10.8 s, and the ledger's thread used 9.5 and 6.8 s. Later runs took 3.4 to 5.4 s, with about 1 s for the ledger.
  Those also had other switches, which the table above shows to matter little. Write the memory full once before measuring.
- **The peers' p99 is mostly submitting.** The rig submits eight sets at a time, and waits for each answer. Its peers had 10 to 16 ms while the node was still down, and 1 to 5 ms more while it fetched.
  Fed through the tree, they had 3 ms, and then 2.8 to 6.6 ms in 14 runs. These runs were before [submitting got cheaper](submitting.md).

## Near the CPU's limit

Two members shared each pair of cores, and were fed through the tree. One was down for 5 s. Later, other programs took all their cores for 4 s. A block is on time within 200 ms of its last packet. Each row is one run. From 660 sets on, this build had the first three changes.

| Sets a block; CPU when calm | Build | After the restart | After losing the cores | Blocks that none got |
| --- | --- | --- | --- | --- |
| 500; 87%, on a busy machine | this | ready after 2.5 s; all on time from 5 s on | all on time from 5 s on | 3 |
| 500; 71%, on that machine minutes later | 0.6.0 | ready after 2.4 s; the same | the same | 8 |
| 660; 100% | this | ready after 6.6 s; p99 300 to 550 ms | the same after 5 s | 13 |
| The same | 0.6.0 | ready after 3.9 s; blocks are lacking or seconds late | none on time for 25 s | 53 |
| 760; past the limit | this; 0.6.0 | blocks are lost | blocks are lost | 43; 125 |

So below its limit the cluster recovers, and at its limit it no longer collapses: the other three fetched 7 MB, where those of 0.6.0 fetched 1,400. But before any fault, 660 sets had a p99 of 140 ms, against 20 to 50 on 0.6.0. On shared cores, this version carries a little less.

## The targets

| Row | Target | 0.6.0 | Now | What is left |
| --- | --- | --- | --- | --- |
| Down 30 s | 5 s | 12 s or more | 8.4 to 11.2 s, from before this work | The roofline, above |
| The same, with a spare | 5 s | not ready within 16 s | 11.7 s, one run. The spare itself lacked 10 blocks after 17 s | The same. A spare fetches only once its member is ready |
| Wiped | 10 s | 17 to 20 s | 13.5 to 15 s, likewise. With a window of 3 GB and warm memory, 7.1 to 8.3 s | A whole window is 6 GB |
| Peak load, down 30 s, three members on eight cores each | 15 s | can't have 200 ms slots | 19.0 s, one run of `keelway testnet` with the first three changes, at 536,000 packets a second | One thread fetches at most 650 MB/s, and one gives a subscriber 1.5 GB/s. That alone is 14 s |
| The peers' p99 | 10 ms | 9 to 14 ms | 3 to 7 ms through the tree; 11 to 21 ms with submitting | [Bug 520](bugs/520-a-full-block-overruns-its-slot.md) |
| A restart at 90% of the CPU | on time 10 s after ready | | under 3 s, at 87% | |

Two designs were not built:

- **Transfers on several threads, each of which checks what it has decrypted.** That saves two wake-ups an answer, perhaps 15 µs a set, and lifts the 650 MB/s. It is what peak load needs.
- **Letting subscribers read while the node fetches.** It could hide about 1 s, but a node must catch up before it answers.

[Bug 860](bugs/860-catching-up-fills-the-link-at-first.md) was only reasoned about. TCP's own round trip does not leave the CPU out: a fetcher's small requests are acknowledged with their answers, or after 40 ms,
and answers wait while a busy fetcher's window is closed. So it could stall such a node just as the probes did.
