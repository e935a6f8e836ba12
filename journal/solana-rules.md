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

**Fetch by Alpenglow id.** A fetch checks backwards from a trusted root, and an Alpenglow id names no set. Options were a new request that lists a block's roots, or to take the sets on trust and check the id at the end. The second needs no new protocol: a holder takes the Alpenglow id for the last root. A wrong version costs one download, and the fetch then refuses that guess, up to 8 times. The same crosses a break.

## Wrong guesses

- That a last root still names one block. Across a break, two versions can share it. So a peer may cross a break only if the Alpenglow id proves the result, and a follower that resumes in such a slot starts it again.
- That entries beyond a lost set need a change to the packet path. A set that goes quiet already reports its last data fragment to the ledger.

## Left open

- A subscriber that changes nodes inside a block that is both equivocated and broken can get a splice.
- Peers of 0.7.0, and an upstream that has to look a block up, can't find one by its Alpenglow id.
- A fetch can't tell which kind of id it has until a set has that root. So a peer that answers first with another version's last set, and then stops, leaves that fetch asking for roots that honest holders lack. It fails, with no wrong bytes.
