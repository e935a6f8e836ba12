# A second reading of late blocks

The work on [late blocks](late-blocks.md), [their consumers](late-for-consumers.md) and [roles](who-is-the-member.md) ended with six known faults, and changed about twenty tests.
A second reader went through both. Each fix below has a test that was seen to fail without it.

## A gap on one leader's word

Take a new log without a host, on which one leader has signed slots 1,015 and 1,019, and the second names 1,016 as its parent. Either the clock is right and the chain has stopped,
or the clock is fast and that leader lies. The node gets the same packets at the same times in both cases. The first case wants a gap within a window's length, and the second forbids one.

| Option | Outcome |
| --- | --- |
| Believe the leader after a window's length | Built in ea96a30. In the second case the gap refuses the real blocks, and a node without peers loses them |
| Believe it only on a node with peers, or name the gap and still take its packets | Reasoned. No block is lost, but the gap still names coming slots, which 0.3.0 never did |
| **Wait for a second leader** | Chosen, as in 0.3.0. It costs time and no answer, and on a chain that runs it is one leader's turn |

The simulator's chains stop for good, so its seed 2236 is the first case. Its check for silent holes now leaves out a node that has seen one leader only and knows of no slot that has passed.

## A long fork in History

A child can be 65,535 slots above its parent, and History read the links of 32 blocks past its range.

| Option, reasoned unless chosen | Why not, or why |
| --- | --- |
| Read all 65,535 links | A call for one skipped slot would take many seconds on the node's own log, and whole blocks from peers |
| Name whatever the log has as a gap | A filled outage leaves its skipped slots in that set, so History would call them missing for good |
| **The log notes each parent that is over 32 slots below its child** | Chosen. Such links are rare, and the newest 4,096 runs of them travel in the checkpoint |

This covers a fork of any length if this log has had the child. It does not cover a child that only peers hold, more than 32 blocks past the range, because the peer protocol lists no parents.

So the fill must still pass on a gap's skipped slots. That is within the contract, which lets a gap name skipped slots and has a fill pass on what it can't fill.
The manual of 0.3.0 said both too, so a program that followed it handles these events. It will see more of them, which the upgrade steps now say.

## Crashes in a late block

Each try logged the block's bytes again, so five crashes in a block of 45 MB took its slot past 200 MB. A limit on tries would let a count cost a block.
Resuming a try would fail whenever another slot's try came in between. The checkpoint now lists the segments of unfinished tries, and their sets count as the slot's own:
past half of the limit they are reused, and another version of them is a conflict. A further try still adds a small record for each set.

## The first start on an old log

Version 0.3.0 wrote a log of a million small slots, 1.4 GB in 373 files. These are the times until the node listened, from a cold copy, on two cores of a busy machine, three runs each in turn.

| Program | Time |
| --- | --- |
| 0.3.0 | 32 to 47 ms |
| Reading every index first | 719 to 777 ms, which grows with the log |
| **Reading 65,536 records first, and a segment or more at each tick** | 78 to 87 ms |

The checkpoint says how far that reading has got. A segment that can't be read is passed over, where the first way refused to start.

## Roles

Both doubts are allowed by the contract, and nothing was changed. A member that loses all peers must say that it is cut off, and the role is no lock. Dropping `member` then would stop
a healthy host from leading whenever its TCP stalled. A later takeover is protected only while it answers its peers, so a restarted primary may take a place that nobody holds.

## Mixed clusters and old folders

`keelway testnet --upgrade-from` starts each node on the older program and restarts it on the new one. Its consumers keep their cursors. Each run was made once, at light load, and passed.

| From | Nodes | Faults |
| --- | --- | --- |
| 0.3.0 | 6 | kill |
| 0.3.0 | 10, and 2 hostile | kill, pause, wipe, snapshot, move |
| 0.3.0 | 7 | kill and partition, with 3% loss |
| 0.3.0 | 5 | failover |
| 0.3.0 | 4 | kills of 30 s, with a window of 12 s |
| 0.2.0 | 1 | kill |

A fill of 0.3.0 gave 240 events from a peer. Thirteen of its cursors were resumed after its node's upgrade, and again after the peer's, and each gave exactly the remaining events.
With all thirteen at once, some got later blocks first, since a node runs four histories at a time.

## The changed tests

| Test | Verdict |
| --- | --- |
| A clock that stays fast | It allows a gap up to the chain's slot, and no longer a window behind. The old bound was wrong: an owed slot now ends a window's length after its descendant |
| A jump of the clock; the host's root; a link that outlasts trimming; thousands of closed slots | As strict. The first now checks events, where it checked a bound on slots |
| A log with one leader's blocks | Replaced, as above |
| The simulator's expiry | As strict for slots that are not owed. An owed one needs a later block that is a window's length old |
| The simulator's four tries for a peer | The contract now forbids a last try. A test bounds the requests at 12 in 100 s, and then requires the block |
| A partition of several windows | It accepts `late`. That is right, since each side still reaches peers and so its timers run |
| A holder that timed out | Removed with giving up on a peer's word. The tests of late blocks replace it |
| History of slots 3 to 75 | It now ends at 42, because skipped slots near a lost block are a gap. That is noisier than 0.3.0, which could hide a lost parent there |
| A fill from any cursor | Weaker than needed: it ignored a gap for two skipped slots however often it came. It now allows one |
| Two subscriptions that expected nothing | Stricter: they expect `late` |
| A cursor's size, from 1,000 to 1,250 characters | The cursor has a new part, which the test fills. It is still bounded |
| Key rotation; the spare's helper; the fingerprint | As strict |
| Liars' backlogs, now sent before a pause | Right for the new rule. The tip no longer counts, so without the pause those slots can't be told from the honest one |
| A full queue's 4 MiB, with 50 kB more | Looser by 1%, which is about one report. The bound that it guards still holds |
| A busy tip starves no slot | Removed, and nothing replaces it. A slot that has cost most now gets only what is spare, by design |

## Lines

`peers`, `stream` and `reassembly` were to end under 16,209 lines, and did not. A search for items that no production code uses found almost nothing, and merging what was written twice saved a few dozen lines.
The rest of the growth is live code: late blocks in the log and in cursors, votes on roles, and the new workers and queues.
