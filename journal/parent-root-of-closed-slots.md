# Conflicts that span a long partition

## The problem

Six nodes with a window of 10 slots were partitioned for 14 s. All blocks arrived, but every node missed one `parent_root` and one `split`, as on 0.3.0:

`keelway testnet --nodes 6 --seconds 30 --faults partition --fault-seconds 14 --fault-gap 6 --node-arg=--window-behind=10`

## `parent_root`

The node had both blocks in its log, so it owed the report. But the check compared only slots that were tracked at the same time, and a late block is never tracked.

| Option | Verdict |
| --- | --- |
| Keep slots tracked until their neighbours come | Reasoned only. A skipped neighbour never comes, and a restart reads the log from the oldest tracked slot |
| Search the log beside the check of a late block | Reasoned only. It has no bound on age, but the log has no way from a parent to its children, two late blocks can pass each other, and a child that comes as ranges is not covered |
| **Keep each closed slot's two links in the checkpoint** | Chosen. A link is a parent's slot and id and a place in the log, 58 bytes with its key. The one check takes each side from a tracked slot or from a link, and reads the disk only for a proof |

Links follow from records alone, and the report shares a commit with the block that shows it, so a crash neither loses nor repeats one.
The first draft kept tags instead of ids. A tag's key lasts for one process, so tags can't be stored.

A first set is dropped once it has met its parent. A block's end has to stay for forks, so 256 that have a child are kept, which adds 15 kB to a checkpoint.
Those that still wait have 1,024 places of their own, so the block before an outage of any length is still there afterwards. The oldest in the log makes way, not the lowest slot, or an old late block would go at once.

What is left: a fork that comes over 256 blocks after its parent is not checked. Readers find a slot's records between its first and its `Closed`, so a later report is missing from the slot's summary and from what peers are offered.
Each peer that gets both blocks finds it for itself.

## `split`

Each side completed one version and closed the slot, so no node held both, and no report is owed: repair compares only the window, and beyond it the contract promises only blocks without a conflict.
A descendant's parent id hints at another version, but proves nothing, and the validator can fetch that version by id. [The audit](audit-of-gaps.md) came to the same view.

The testnet already excused this case, but assumed a window of 150 slots. It now reads the nodes' `--window-behind`. The run above then passes, with 144 of 144 lies reported (one run).
