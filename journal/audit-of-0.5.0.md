# Auditing 0.5.0

## Problem

The audit had not run since 0.4.0. Since then the spec gained promises about signatures, ancestry, fills and disks, and the live path and catching up were being rewritten.
Every run here shared 16 cores with builds, at a load average of 30 to 150. So these runs judge answers. They say nothing about speed.

## The promises

[The audit's README](../testing/audit/README.md#promises-that-are-checked) lists every promise with its check, and then those that have none. These are the ones that are new or were unchecked.

| Promise (spec section) | Check | Seen to fail on |
| --- | --- | --- |
| No signature, no bytes (1) | `unscheduled` | 0.4.0, whose fetch gave 111,701 unchecked bytes |
| Tries for a shape are never cancelled (2) | `complete` | 20dadcd, once; see below |
| Versions from two sides of a cut are reported (3) | `two-versions` | 0.4.0, on all four nodes; a doctored record |
| No slot ends while a member is cut off (4) | `cut-off-endings` | 0.4.0, 20dadcd and d90e05d; a doctored record |
| An ended slot still collects, so a resubmitted block comes (4) | `resubmitted` | 0.4.0, on all three nodes; a doctored record |
| A fill resumes from any cursor and node, with one ending a slot and no silent hole (4) | `fill-order`, `fill-complete`, `fill-endings`, `fill-parents` | doctored records. 0.4.0 passed its three runs |
| A commit that is a second old is no torn tail (6) | `damage-named` | 0.4.0: "No damage found", and the block was gone |
| A full disk stalls, shows, and costs no log (6) | `full-disk`, `log-kept` | doctored records. 0.4.0 passes, since its fault needs a log above its floor |
| The node writes only to the folder that it locked (6) | `own-folder` | 0.4.0, which wrote into the other log, both mounted and moved |
| A cluster mixed with the last release, and its logs and cursors, work (7) | the scenario `upgrade` | it has no check of its own |

| Not checked | Why |
| --- | --- |
| Lying and slow peers (7) | The audit does not speak the peer protocol. `unscheduled` shows only that an honest peer's bytes are refused without a key. |
| One pool: parity last, a sync of 1 s, no drop while a quarter is free (5) | They need full load on quiet cores, or a slow disk. |
| A log that trims on a crowded disk; `log reset`, `SetRoot` or a takeover on a full one (6) | The disks are small, and in memory. |
| A fill that goes on asking after it was cut for long (4) | It happens in `splits` only by chance. |
| Shared memory for consumers (4), dedicated cores (8) | The audit uses gRPC and default settings. |

## Faults in the node

| Fault | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| An honest block was lost on all seven nodes | `cluster`, seed 502. Node 0 held all 41 data fragments of a set and no parity for 33 s, with the set before it recovered | A duplicate or a forgery that came during a turn of the shape search made a copy of the set. The search took that for a change, and stopped, but nothing began it again. 0.4.0 has the same code | 772614c |
| A slot expired while its member was cut off | `splits`, seeds 1 and 11, and 0.4.0 | One fragment had come 16 slots early, so the slot's timer had run out before the cut | 96c2f9d |

The first cause was found by reading, and the fix has a unit test of it. To provoke it from outside, each set without parity is now followed by 100 forgeries of its parity within 20 ms.
That did not bring it back on d90e05d, in `quick-node`, `gaps` or `hostile`. The race seems to need a worker that loses its core. The forgeries stay, but don't count on them.

## Faults in the audit

| Fault | Change |
| --- | --- |
| `conflicts` asked a wiped node for a `parent_root` whose parent was older than its log | A node now owes it only if it gave the parent's block. Section 3 defines that conflict by a parent "which is complete here". This asks less than before. Section 7's "their proofs included" could be read as the old check did, and the node does not do that |
| `hostile` no longer caused a drop for pressure, since sets now borrow free memory | Two slots in ten hoard, where one did, and each hoards 1,200 sets, up from 1,000 |
| At a load of over 100, sending 16,384 sets outlasted the window in `edges` | The host's root now holds the slot meanwhile. The check is the same |
| The new roaming fill was owed blocks that a lone node's wiped log had held while the fill was away | It is owed the blocks of node 0's last log |
| Two scenarios with partitions in one process would have healed each other's | Each has its own table of rules |
| The fills of `disks` wrote to the disk that is filled and unmounted | They write beside it |

## Runs

"Default" is the seven default scenarios, and "new" is `splits`, `disks` and `upgrade`. The seeds of the first long runs were chosen before any ran, and no run was repeated on the same build and seed, but for the one that was cut off.

| Commit | Scenarios | Seed | Verdict |
| --- | --- | --- | --- |
| 20dadcd | conformance | 0 | 46 of 46 |
| 20dadcd | default | 1 | pass |
| 20dadcd | `long-outages` | 501 | `conflicts`, once: the audit's fault above |
| 20dadcd | `cluster`, half | 502 | **`complete`: the lost block** |
| 20dadcd | `hostile`, half | 503 | no wrong answer; `oldest-first` not exercised; latency |
| 20dadcd | `quick-node`, `silent-hosts`, `outages`, `upgrade`, with the new checks | 1 | pass |
| 20dadcd | `gaps`; `splits`; `disks` | 1 | the audit's fault; **`cut-off-endings`**; the audit's fault |
| 0.4.0 | `quick-node`, `silent-hosts`, `splits`, `disks`; `load`, a fifteenth | 1; 527 | all fail, as in the first table |
| d90e05d | the shared scenarios | | 23 of 23 |
| d90e05d | default; new | 11 | pass, but **`cut-off-endings`** in `splits` |
| d90e05d | `quick-node`, `gaps`, with forged parity | 1 | pass |
| d90e05d | `big-blocks`, a third | 504 | **fails, not settled**; see below |
| d90e05d | `load-wipes`, a third | 506 | no wrong answer; only 245,573 packets/s offered |
| d90e05d | `hostile`, half | 513 | the sender was 21 s late. A clean stop took 2.6 s, and `oldest-first` was not exercised; latency, start times |
| 44f7427 | default; new | 21 | pass, but `most-sets` in `edges`: the audit's fault above |
| 44f7427 | `long-outages`, half | 511 | no wrong answer; starts of up to 2.8 s |
| 51618ac | default; new | 31 | pass |
| 51618ac | `cluster`, a third | 512 | pass |
| 51618ac | `sized-log`, a quarter | 505 | no wrong answer, but only 28 of 76 blocks got in, and `fetch-memory` was not exercised |
| 215c156 | default | 41 | pass |
| 215c156 | `long-outages`, a third | 521 | pass |
| 215c156 | `load`, a fifteenth, with the audit on the same eight cores | 527 | no wrong answer; 272,704 packets/s, and a p99 of 118 ms over two slots |
| 215c156 | `hostile`, a third | 523 | cut off after 62 s, with no verdict |
| 215c156 | `hostile`, half | 523 | no wrong answer, and `oldest-first` held 3,087 times; a p99 of 134 ms |
| c8ee924 | default; new | 51 | pass |
| c8be32a | default; new | 61 | pass; the default ones took 105 s |

### Large blocks on starved cores

In `big-blocks` a prompt consumer got `too_old` 5 s after its node had caught up, and six other checks failed with it. The node had taken 13 s to catch up, and the consumer read 44 MB/s.
That log is below the documented size, so a starved consumer can rightly be trimmed. But the record does not rule out a fault in the node.
Two of 97 fetches at node 0 also got `busy`, with four open. The audit did not keep the message, and now prints it. The likeliest cause is the API's memory at a `memory-limit` of 256 MiB.

In both runs with large blocks, `SubmitFragments` fell so far behind that many blocks expired. On eight cores of their own, 51618ac and 0.4.0 each completed 9 blocks in the first 13 s, so that was the machine.
These scenarios, `load` and `catch-up` still need a run on an idle one.

## A slot that ended 2.4 s late under a silent host

A full run of the checks failed in `SilentHosts`, seed 1: a visitor read on for 6.1 s after a withheld slot's descendant, and got no ending. The window was 4 s. The ending came after 6.4 s.

The first guess was that the check was wrong, since the manual lets a silent host delay endings. The record said otherwise: slots 1095 and 1099 ended in the same millisecond, 4 s after the silence was noticed.
A timer starts no earlier than its slot's own time, and that was read from the tip. For the first 3.2 s of a silence the tip stands still, so the slots of that stretch all started their timers at its end.

Now a slot's time has come once a leader's signature and the time since the host's last tip both say so (`Window::tip_lag`). Liars can't bring it forward, and nor can a halted chain.
In the unit test the slot ends after 153 slots, and after 157 without the change. The audit's check and seed are unchanged.

## The whole audit again, on 190e001

All 18 scenarios ran with seed 900, spread over eight virtual machines with eight cores. No answer was wrong in any of them. 17 passed, `big-blocks` among them.
`load` failed on speed: the sender fell 0.9 s behind and the p99 was 728 ms. To tell the machine from the code, a shorter `load` then ran on that machine and two others, with 63e069b and 0.4.0 in turn.

| Machine | 63e069b, p99 in ms | 0.4.0 |
| --- | --- | --- |
| the one that failed | 445, with the sender late | 458, with the sender late and packets dropped |
| a second | 9.7 and 13 | 271 |
| a third | 9.8 and 11 | 11 |

So that machine can't carry the sender and a node. The full-length `load` has no passing run on the last code. 0.4.0 also failed `damage-named` each time, which this version fixes.

The shared load scripts ran beside those, two or three times each on 63e069b. No run that was read lost a block. `dearer_slot_starves` missed its 50 ms twice (57, 65 and 14 ms), and `one_taken_core` once (143 ms).
The control failed in two runs of `relay_duty_beside_liar` and one of `many_consumers`. `small_sets_alone`, `busy_cores`, `slow_sync_loses_block` and `parity_last_member` passed.
