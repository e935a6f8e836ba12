# Leading with plain bytes

## The problem

A model that tried the product as a new user wrote a validator in TypeScript. To lead, it had to write Reed-Solomon, the Merkle tree and the packet layout, and that encoder did 5 MB/s where the chain needs 100. Nothing started a chain without Solana's RPC.

So the node should encode, while the key stays with the host. The host then signs whatever it is offered, and a second root for one set is a proof against it.

## The call

Roots chain on roots, not on signatures. So the node offers each root without waiting for any signature, and a block costs one round trip plus its transfer.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When does a full set leave? | At once. A batch end must come in the message that has its last byte | Waiting for one more byte, to learn whether a batch ends there, holds a set back for as long as the host pauses |
| What bounds unsigned sets? | The API's memory quota, with `busy` | Not reading on. Signatures share the stream with bytes, so that deadlocks a host that writes first and reads later |
| What is kept of an unsigned set? | Its 31 kB of payload. The fragments are made again | Its 78 kB of fragments. A remote host has 12 MiB, and 4 MiB in flight would take 10 |
| Shape | Always 32:32 | Small shapes for small batches save upload, but Agave takes only 32:32 |
| Where is "may I lead now?" | In the node, as `MayLead`, which can wait | In each of three clients, from `Status`. It would be written three times, and polled |

Each set is thus coded three times: for its root, for its fragments, and in the check that `SubmitFragments` shares. That has not been tuned. A block of 40 MB cost the API's thread 0.77 s in a development build on an overloaded machine, which is the only figure so far. The first two could be one while few sets are unsigned, and the third could be a bare signature check.

## Never two roots

| Option | Syncs for a block of 1,300 sets | Why not |
| --- | --- | --- |
| Store each root before offering it | up to 1,300 | A sync is on every set's path. It would only save a slot that outlasts a restart of the node |
| Store a hash of the block | 2 | A block that is still being made has none |
| **Store that the slot is begun, and keep the roots in memory** | 2 | |

The host has the same problem with a wiped node, and the same answer. The node names each attempt with 16 random bytes, and the host notes that name. It sends the name before its own sync, so the two syncs overlap.

The host's note is a folder with one file for each slot, because an exclusive create is the only lock that Rust, Python and Node.js all have. A single "highest slot signed" would be simpler, but a key with several seats begins slots out of order. Old files go by a rule that needs no second file: a slot with 256 higher notes counts as begun.

A first design had the command pick the newest block as the parent. The same command after a crash could then pick another, and be refused. So the node picks it (`on_newest`), and remembers.

## A chain that needs no files

`chain new` needs leaders for ever. A schedule with one endless, repeating span was the smallest change, but several callers walk a schedule to its end: the search for a key's next turn, equality, and what an upstream sends to observers. So `rotation` is a setting, from which the node makes ordinary epochs around its tip. It ranks below every other source, so `SetEpoch` can take over later.

Taking the leaders from the peer list would have spared the setting. But a list may differ between nodes at no cost today, and would then fork the chain.
