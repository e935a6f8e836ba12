# What a first use turned up

The README was followed as by someone without a validator, and each thing that `status` and `doctor`
diagnose was then broken on purpose, on three nodes in a network namespace.

## No way to get blocks flowing

The README's only source of a schedule was `solana leader-schedule`, and nothing could send blocks to a node
that the testnet had not started. A node set up by hand could only be watched doing nothing.

| Option | Why not, or why |
| --- | --- |
| `testnet host --roles leader` | its keys, slots and peer list come from a plan, so the nodes are not one's own, and there is no second epoch to load |
| send a capture over UDP | its slots are fixed, so the clock has to be faked, and it lasts a second |
| lead with the node's own identity | closest to real use, but pointed at a real node it would sign a rival block in each of its slots |
| lead with a public key, through `SubmitFragments` | chosen: about 100 lines, and harmless on a real chain, whose schedule never names that key |

Only the last was built.

## Stumbles

| Seen | Change |
| --- | --- |
| A peer list with bare CR line ends "has 0 peers": its first comment swallowed the file | CR ends a line |
| `memory-limit = "1MiB"`, or an empty config, gave an error without the file's name | it is named, unless a flag gave the value |
| A node of another chain was unready because of "fatal alert: NoApplicationProtocol" | it says that the peer has another chain or protocol version |
| A node held up by a full disk, or by a host that set no tip, was told to check TCP ports | each gets its own fix |
| "receiving: 0.0 blocks/s" beside a failure | it gives the age of the last block |
| `doctor` said 4 MiB of socket buffer, and the node's log 8 MiB | the docs explain the kernel's doubling |
| No page listed the kinds of conflict or the packet outcomes | both have a table |

Mapping promises to tests found five known kinds of fault with no test, or only a part of one: a root signed
twice, proofs after a restart, a forwarding loop, holes behind newer blocks, and resuming at every state of
trimming. The new tests all passed at once, so they found no bug.
