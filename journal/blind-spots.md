# The blind spots of the checks

A reading of version 0.5.0's checks listed what they could not see. This is what became of each.

## The simulator

| It did not | Now |
| --- | --- |
| check for lost blocks on a log that has trimmed or is half full | A node is owed each slot since which it has written under half of its log. Where another program may crowd the disk, that is half of the log's floor. |
| check proofs and second versions on such logs | It checks each slot of which the logs keep every record. |
| check that a trimmed node is not falsely behind | It does. |
| see blocks spread while slow peers run | What honest nodes had halfway through the calm must have spread before any hostile peer is stopped. They are still stopped afterwards, since a slow peer can hand over one more block at any time, and the last checks need an end. |
| tell the lies that a real lying peer found | `Inflates`, `Stalls` and `Teases` are new. The testnet's hostile nodes tell them too. |
| start consumers live or at the oldest event in mid-run, or skip hundreds of slots | It does. One run in 16 without an outage has 300 more slots, of which 70% are skipped. |
| catch `owners-forget-logged-sets-at-a-restart` | It does again, in 31 of the first 40 seeds. The sequencer refuses a second report of a set, so the log looked right. The check now reads the owner's count of recoveries. |

None of this found a fault in the product. About 15,000 seeds found two in the checks:

- Seed 8604: the first form of the new rule forgot that a crowded disk shrinks the log.
- Seed 12533, which fails with the old checks too: the probe took a block as served all along if one node had it at the start and another at the end. The first had trimmed it, and the second got it only after History had asked. The probe now follows each holder, as the check during storms already did.

Still unseen: it forgets what a disk held once that has rotted. It has no threads, sockets or TLS, and never overlaps a read with a trim. The tests of `keelway-log` and `keelway-node` have those, and so do the audit and the testnet.

## The testnet and the audit

The testnet excused a `split` across a partition that outlasted the window. Without the excuse, three runs with a partition of 14 s and a window of 4.8 s passed.

The audit excused a proof after a long partition or outage, which hid bug 60. Without that, 2,967 checks of conflicts held in eight runs. It still does not ask for a `parent_root` from a node that lacks the parent's block, since such a node has nothing to compare.
It has no lying peers, failed syncs or clock jumps. It is written from the manual alone, and the peer protocol is not there. The simulator has all three, and the testnet has lying peers on real sockets.

## CI

Six tests passed when they could not run, and the harness hid their message. They now write past it, so CI's last line names them. The tests of full XFS and btrfs are the check `full_disks`.

Three tests of History asserted that a call took under 8 s. They now count the liar's slow answers that it asked for, at 1.8 s each, and allow four.
A second reader found that weaker, since a call that waits without asking would pass. The time is bounded in virtual time, by `a_trickle_holds_history_up_for_five_seconds` and `a_slow_lister_is_not_waited_for_where_others_list_a_block`, but no longer on a real node.

## Tests that race

We ran 630 tests that have threads or processes, each alone and in random order, ten at once on four busy cores: 5,805 runs. One failed, and the node was at fault (its memory limit).
That load is too gentle for some races. Bug 190 showed in no run of 193 with 24 at once on four cores, and in 44 of 180 with 30 at once on one.
