# Lying peers in the simulator

## The problem

0.4.0 passed 100,000 seeds, and yet a listed peer could get a forged block into its log. The simulator could not find that, for three reasons.
Every node always had the whole schedule. Its forgers only spoiled bytes, which the hashes catch without any signature. And it judged what
consumers got, and never what was logged.

## Decisions

**A liar twists an honest answer.** It needs no model of the protocol, and its lies are near the truth, where checks are weakest. The same
code serves the testnet, where a hostile member first puts the request to an honest node. The seven kinds are in [the manual](../docs/internals/contributing.md#lying-peers).

**Some liars never tell the truth.** At first each gave one true answer in eight. One true answer is enough to count as caught up with, so now
half of the liars give none.

**The checks ask whether the node could have known.** A real set that is logged while the node has no key for its slot is a failure too. That finds
the hole without a liar, in seed 767 below.

**The new draws have their own generators.** A seed without liars or epochs runs as before.

**Slow holders have a test of their own.** A link of 64 kbit/s that lasts into the calm would break the calm's other deadlines. So
`tests/slow_holder.rs` draws the link, the members, the liars and whether the slot has ended, and allows 25 s and the transfer.

## What it finds in 0.4.0

The simulator of 16a7189 on the product of 2c5e254, with `--trust`. Seeds have changed their meaning since.

| Failure | All kinds: 629 runs of seeds 0 to 2,999 | Re-signing and epochs: 989 runs of seeds 0 to 5,999 |
| --- | --- | --- |
| A set that its leader did not sign is logged | 2 (116, 2230) | 10 (651, 1030, 1129, …) |
| A set is logged without the key to check it | 3 (767, 946, 1581) | 4 |
| A caller gets a forged block | 1 (1030) | 5 |
| A caller gets a block without the key to check it | 2 (1662, 2873) | 2 |
| An honest leader is accused | 0 | 1 (1955) |
| Liars make a node call itself behind | 27 (201, 319, …) | not drawn |

In seed 116 the node had let go of the old epoch while it ran. A start without the old epoch needs a slot that has ended and is still in the window, so a chain
that halts. Seed 767 has that, and the fixed case `a_node_without_the_old_schedule_logs_no_block_that_a_member_signed` logs the forgery on 0.4.0 at its
third seed. The types no longer allow a fetch without a key, so the planted fault checks a peer's set against its root alone, as 0.4.0 did then.

Before nodes compared old blocks, 29 of 842 runs left the two versions from a partition unreported. Before slow answers could finish, 19 of the 32
slow holders' blocks came too late, all on links of 128 kbit/s or less.

## Where the check was wrong

| Failure | Mend |
| --- | --- |
| Ready without a block that a liar had offered, under a forged id and over indices that the node had. | A liar's offer is owed only if its id is real. Other peers are judged as before. |
| History lacked a block. Every honest peer was catching up and the liar answered nonsense, so the call had ended with the error that can be retried. | The call is made again, only if no other honest node was ready when it began. |

## With every kind on

At 7b2d7ea, 3,497 of seeds 0 to 3,499 passed. A further batch, which was cut short, had two more failures. None gave a wrong byte, and no check was changed for them.

| Seed | Failure |
| --- | --- |
| 539 | Two nodes are cut off from their start, and each completes its own version of a block. Neither reports it after the heal. |
| 742 | A log ends a slot early, a live consumer starts, and the disk rolls back. That consumer's gap then names the current slot. |
| 3146 | A History call with many holes, beside a peer that leaves requests unanswered, has not ended after 300 s. |
| 4891, 6207 | In large clusters with liars, the sequencer still tracks one or three sets after the window has passed. |
