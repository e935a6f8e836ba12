# Holding packets while an RPC may be wrong

This design was [replaced in 0.8](trusting-the-rpc.md).

## The problem

Two guesses about RPCs each refused true blocks, and each was the cost of a fix:

| The guess | It refused | Without it |
| --- | --- | --- |
| In a lull, a lesser RPC's leaders are right | what the best word's leader signed (4122, 4125) | a wrong first RPC keeps every block out (4121) |
| For 6.4 s, the chain's clock is slow and no RPC lags | the chain's newest slots (3803) | an early signer opens a day of slots (3003) |

Other times or conditions only traded one bug for its mirror image. When the first packet comes, the node has heard the same in both cases.

## The rule

**A guess refuses nothing that the other side's leader has signed. The node holds such a packet until the guess is decided, and then gives it the usual verdict.**

The workers, the owner and the log still know one leader for each slot, and one window. A held packet has only come later.

- A displaced leader's packet decides a trial at once, unless a tried leader has signed first. The way back is in the epoch's file, so it needs no RPC and outlives a restart.
- Holding begins before a trial is written, and before a first tip is offered. Otherwise what came during that write, or during the call for the chain's clock, would be lost.

## Bounds

| Against | Bound |
| --- | --- |
| forgeries | Signatures are checked first. Failed checks get a quarter of a worker's time, and past that [their senders'](bugs/5115-forgeries-end-holding.md) packets are judged at once. |
| repeats | Each position of a root is held once. |
| an early signer | The leader with the most slots or packets loses its newest slot. Far slots are at most three times `window-ahead`, which the tracker does not take for a flood. |
| memory | Half of what the sets have, which they lack meanwhile. The rest counts as `turned_away`, so consumers get `overload`. |

Full load brings 2 GB in 6.4 s, so most of that is [still turned away](bugs/5116-held-packets-overflow.md). No design keeps it within the default `memory-limit`, short of writing packets to the disk.

## Options not taken

None was built.

- **No trials: watch for the lesser RPC's leaders, and switch when one signs.** That needs no way back. But repair checks what it fetches against the leaders in force, so a node that gets its blocks only that way would never be cured.
- **Two leaders for a slot.** Sets, marks, proofs and the log's readers all assume one.
- **End a trial in memory, and write later.** A crash in between would hide logged blocks under the tried leaders.

## Cost

A worker reads one flag for each batch. During a doubt it parses each packet twice, and hashes the whole proof of each one in a doubted slot. The block that ends a trial waits for one write of the epoch's file.
If the best word is the wrong one, its wrong key can now end a trial too. Before, it had to sign between two trials.

## Not covered

Only packets from the port are held. By the code, a changed slot that repair or the host fills during the very write that begins a trial still counts for the tried leaders. We have not shown that.
