# Solana's rules

## The problem

0.7.0 took a block's parent from its shreds, and abandoned a slot whose chained roots broke. On real validators, 18 of 70 final blocks named the wrong parent after an `UpdateParent` (bug 8005). Agave no longer checks chained roots, so the node could also abandon a final block.

## What Agave does

Read at 0f568ef64a, in `ledger/src/blockstore.rs` and `entry/src/block_component.rs`.

- A header counts at data index 0. An `UpdateParent` counts at the start of a set whose previous shred ends a batch. That second condition matters, since a transaction can hold a marker's 54 bytes.
- The id is a Merkle root over the sets' roots and one more leaf: the hash of the final parent's slot and id, and the number of sets.
- An honest leader that lacks its parent's shreds puts the parent's Alpenglow id in the first chained root.

## Choices

**What `id` and `parent_id` mean.**

| Option | Why not |
| --- | --- |
| `id` becomes Alpenglow's | Peers of 0.7.0 list and ask by last root, and every cursor holds last roots. |
| `parent_id` is always the header's | Every program that links `parent_id` to `id` breaks by default. So do the ancestry, the status, the tracer and History, which do the same. |
| `parent_id` is always the chained root | It is wrong after an `UpdateParent`, and a modified leader can put anything there. |

Chosen: both keep their meaning, and Alpenglow's two ids are new fields. `parent_id` is the parent's last root if the node has the parent, and otherwise its best guess. What must be right, which is Follow's ancestors and History along a chain, goes by Alpenglow's.

**Where the id is worked out.** Reading a block's sets back at its end would stall the ledger's thread for 512 reads. So a set's record gets its *edges*: the marker that it begins with, and whether it ends a batch. That is 3 bytes, or 44 with a marker. A restart then rebuilds the id from records alone. Under Keelway's rules the field is absent, and the records are byte for byte those of format 4.

**A broken chain.** `abandons()` is asked in about 30 places, most of which don't know the rules, and an upgraded log holds `chain` conflicts that did abandon. So a tolerated break is its own stored kind, which consumers see as `chain`. Each record then reads the same under any rules, and a log can change rules with no migration. The wire has eight bits for kinds, and all are taken. Peers are not told of a break, since they find it in the sets.

**Fetch by Alpenglow id.** A fetch checks backwards from a trusted root, and an Alpenglow id names no set. Options were a new request that lists a block's roots, or to take the sets on trust and check the id at the end. The second needs no new protocol: a holder takes the Alpenglow id for the last root. The same crosses a break.
At first a fetch barred each wrong guess, up to 8 times. That blamed honest sets, and never noticed a liar who stopped (bug 9761). Now a failed guess makes it take the block from one peer at a time. Doing so from the start would let one slow peer hold up every honest block.
A list of roots would be sturdier, since each set could be checked as it comes. It costs a round trip for each block, a read of all its records, and a request that 0.7.0 lacks.

## One id for each string of bytes

Across a break, two versions can share their last root, and nodes gave both under that id (bug 9411).

| Agave | A break within a slot | The id |
| --- | --- | --- |
| 4.0 to 4.4 | kills the slot (SIMD-0340) | the last root under Tower, and Alpenglow's once that is on |
| 4.5 | is not checked (eb477efaf3) | the same |
| 0f568ef64a | is not checked | always Alpenglow's |

So only 4.5 under Tower can make a broken block without a header final.

| Option | Why not |
| --- | --- |
| Abandon a broken block without a header | It leaves the bug in blocks with one, for every consumer that goes by `id`. And 4.5 does not abandon it. |
| Change only the block's `id` | A consumer resumes from its last range's root. It could take the start of one version from one node, and the rest and the id of another from the next. |
| Let the last root still link a child to the broken block | The child may mean the unbroken version, and the node can't tell. A follower would build on the wrong parent, with no sign. |

Chosen: from a break on, a range's `root` is a running hash, and the last is the `id`. Cursors, `Follow`'s list and the fill then tell versions apart as they always did, so the code that restarted a follower in a broken slot is gone. So is the rule that trusted the node's own log across a break. An unbroken block costs a comparison of 12 bytes for each set.

The hash ends in a fixed mark, so that the feed of entries sees a break without a new field, and so that it can't be a set's root. That leaves 20 bytes, as in every Merkle proof.

The price: a Tower child of a block that its leader broke on purpose gives `missing` for that parent, beside the block itself.

## Wrong guesses

- That a last root still names one block. Across a break, two versions can share it. Guarding each use of it, one at a time, left bugs 9410 and 9411.
- That entries beyond a lost set need a change to the packet path. A set that goes quiet already reports its last data fragment to the ledger.

## Left open

- Peers find a block by its Alpenglow id only if they logged it under Solana's rules, so those of 0.7.0 never do.
