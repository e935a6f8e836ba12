# The record check of 0.7.0

A model that had not written the code did this work. No person has reviewed it.

The audit and the older record check know little of what came after 0.6.0: records, epochs without files, short slots, observers, delegations and remote clients.
So [a new check](../testing/known-issues/scripts/tools/record_check.py) runs all of those together, with stock gRPC clients.

## What it runs

Four members, two observers and sometimes a spare run as processes for 60 s of faults and 20 s of calm. They join by records, with epochs from their hosts or from two mock RPCs, or they share a list with 0.6.0.
Slots take 200 or 400 ms, or change between those. One slot in eleven has two versions, and others are forks, late, unfinished or skipped. Each node also gets 200 forged packets a second.

About 30 streams are open at a time, and six of them change node every few seconds. Blocks have up to 180 kB, and 1.2 MB in one run. **That is far below full load,** since the checker is one Python process.

## The promises, and how often each was put to the test

These are the sums of the first 26 runs that passed, on 6c29d806 and on two later commits, up to c1adb674. They had 494 faults: 75 kills, 24 more of all nodes, 38 stops, 31 pauses, 66 wipes, 29 old disks, 50 moves, 121 partitions, 23 losses of UDP, 16 failing RPCs and 21 failovers.

| Promise | Times |
| --- | --- |
| `Follow`, early or not, gives signed bytes once and in order, splices no versions, and blames no honest leader, on any node and after any fault | 657,751 events |
| So do `Subscribe` and a fill | 674,145 events |
| A numbered event reads the same after a crash | 637,407 |
| Each consumer gets every honest block that a member keeps, within 50 s of the last fault. A follower gets every ancestor too, of either version | 860 consumers |
| `Follow`'s `block` is logged before it is given | 59,354 |
| `Follow` gives nothing below its lowest slot; each conflict once, with its proof; `missing` only for a block that is lacking | 604,939; 13,988; 5,401 |
| A node answers only once it has what all its sources had at its start | 3,270 |
| A node starts on its own, an old or an empty disk | 380 |
| Fetch and History give whole, signed blocks | 64,903 |
| History gives each slot that is held; along a chain, just that chain, newest first | 25,878; 4,910 |
| `not_found` is true; so is a chain's gap | 642; 1,059 |
| A subscription has no silent hole. Only runs with a short window last long enough for this | 56 consumers |
| Members with different versions both report it; a proof verifies | 138; 1,042 |
| Ok means done, for `SubmitFragments`; `SetRoot`; `SetEpoch` | 3,245; 37,778 and 33,914 looks at the status |
| A contradicting epoch, a reader's `SetTip` and a wrong token are refused | 710; 2,425; 2,422 |
| Entries are one version's batches, in order | 144,402 |
| Memory and the log keep their limits, and no token or URL's secret is shown | 33,914 each |
| In the end each node is ready and its log verifies; each key has one member; none has crashed | 167; 107; 26 |

`spoil=1` changes one hash in the checker's own copy, and the three checks of bytes then fail. Most other checks were not seen failing on purpose.

**Not covered here:** latency, spread, floods and the limits under full load; the 2 s of a move; lying peers; tickets' priority and the relays' limits; trimming under `Follow`; full disks, damage and power cuts; multicast and the counts by source.
[Promises and their tests](../docs/internals/promises.md) names the tests of those.

## The runs that failed

| Runs | Cause |
| --- | --- |
| 2 | **[Bug 981](bugs/981-spare-lacks-the-chains-version.md)** |
| 3 | **[Bug 983](bugs/983-vain-fetches-slow-an-observers-ancestors.md)**, most likely. Only one of them was timed |
| 3 | The checker asked a wiped node for blocks from before its window. It now asks only for ancestors there, and its chain forks off below a block that nobody got |
| 3 | The checker lacked CPU, and had not read its streams. It now says so, and leaves out submissions to a disk that was wiped later |
| 1 | It wanted an ancestor logged that was ahead of a lagging window, which the manual excepts |
| 1 | Its chain had two first blocks, so `missing` rightly named zeros |
| 1 | It was tried on logs of 8 MiB, and can't tell what was trimmed. No byte was wrong or repeated |

While both RPCs always lagged by 60 or 600 slots, no block was lost. But in the one run that was looked at, an observer got blocks up to 9 s late for its first 15 s.

## The older record check

It passed 18 of 20 seeds on 6c29d806.

- Seed 20 wanted every slot to end from a live consumer's lowest block on. That block was a late one from before its start, so this is the checker's fault.
- In seed 10, the streams of all 11 nodes fell silent together for up to 5 s, on four cores that five checks shared. It passed with fewer beside it, so lack of CPU is the likely cause.

An earlier tester had seen two failures. One is [bug 980](bugs/980-status-trails-a-read-event.md). The other's record was not kept, so it is unknown whether it was one of these.

## The shared cases

Of the 181 light ones, 170 passed on 6c29d806. That counts `flush_returns_early`, whose first run timed out while it was compiling.

| Case | On 0.6.0 | At fault | Its counterpart here |
| --- | --- | --- | --- |
| `ancestor_under_long_fork` | fails | the product: bug 34 | the same |
| `failover_after_long_run` | fails | the product: bug 523 | the same |
| `upgrade_serves_unsigned_block`, `command_slips how=turn` | pass | the rig: they need a running peer from before 0.6.0 | not run |
| `fill_walks_back_after_upgrade`, `full_btrfs_forgets_takeover how=old_file` | pass | likewise | pass |
| `junk_permit_stops_substitute`, `slow_spare_delays_duty` | fails; passes | the rig: it takes datagrams apart by their old sizes | pass |
| `old_peak_stalls_log` | fails | the rig: it waits for 47 files | passes |
| `no_restart_event` | passes | the rig: it aims at a segment's end by format 3's sizes | a test of the ledger passes |
| `lead_example_waits_for_ever` | passes | the rig: it delays only `pwrite`, so the commit is not held up | it passes with `io_submit` added |

## Other trials

- **A crash between giving up a torn set and replacing it** now has a script, which fails without the code for that. With a late block, it found [bug 982](bugs/982-torn-late-block-passes-for-whole.md).
- **The fixes of 820, 900 to 904 and 920** were read, and the five runs of their scripts pass. 920's holds in the record check, but had left out spares. 820 needs peak load and 903 a faulty signer, so neither was tried.
- **[Toy validators](../testing/known-issues/scripts/tools/toy_validators.py)** ran three times through five epochs, with a joiner, a move, and a leaver that was the only entrypoint. In the two runs that were counted, the three that stayed had the same 151 blocks. The move cost one slot, with or without the folder.
- **[Folders that 0.6.0 wrote](../testing/known-issues/scripts/tools/large_old_folder.py)** opened under a `memory-limit` of 256 MiB. Four of its cursors each gave the same events, and the open slot completed.

| Folder | Sets | Ready after | Peak memory |
| --- | --- | --- | --- |
| 3.5 GiB of 32:32, after a kill | 121,118 | 0.3 s | 61 MiB |
| 1.6 GiB of 4:4, after a stop | 401,722 | 0.6 s | 138 MiB |

## Leads

- `log verify` says that the node gets a torn set again from its peers, even if a late block has replaced that set.
- In one of bug 982's passing runs, consumers were told of both versions and of no conflict. The node held only one of them whole.
