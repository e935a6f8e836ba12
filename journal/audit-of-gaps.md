# Auditing holes and gaps

## Problem

The audit passed 0.2.0, which left blocks out of a stream without a word. Its only check of gaps went by the clock, as the node did, so the two shared
the mistake. It looked at one consumer on each node, and no scenario had a fork, a wrong clock, a host, or a wipe that outlasted the window.

## What a consumer is owed

| Option | Verdict |
| --- | --- |
| Every slot that passed while the node was down | The old check. It asks for gaps over skipped slots, and says nothing of wipes. Removed |
| The parents that the consumer's own events name | Only reasoned about. It stops at the first hole, so a gap that is too short would pass |
| The ancestors that leaders really signed | Chosen. The record has them, whatever reached the node |

A start by slot says where the debt begins. For `oldest` and `live` the first try was the slot in which the consumer subscribed. That failed a wiped node,
because the parent of the consumer's very first block never got a gap. Such a consumer has nothing below that block, so it can't take the parent for skipped.
The debt now begins at its lowest block.

A hole is due only once the node has given up, for which there is no deadline. So at the end every consumer reads until nothing more comes.

## Results on 0.2.0

| Scenario, seed 1 | `no-silent-hole` | `no-false-gap` |
| --- | --- | --- |
| `gaps` | 242 of 1,007 broken | 58 of 172 broken |
| `outages` | 91 of 2,368 broken | 131 of 150 broken |

`silent-hosts` never got that far: a node that restarted stayed unready. In `sprawl` one slot grew the log by 326 MB, and another was relayed 690,452 times.
At 2cb52eb those were 118 MB and 32,834.

## What it found

| Fault | Seen as | Outcome |
| --- | --- | --- |
| A member whose clock was fast for over a window took the live chain for an outage, and gave up on what peers had not finished | an honest block `expired` 40 ms after its leader began it, and a gap in the true window | Fixed in 1130b94. Two seeds had passed by luck before it, so `no-early-expiry` now checks the cause. It also gave a consumer with another node's cursor `lost` for a live block |
| With an empty log, such a clock still gives a consumer `lost` for live slots | `no-early-expiry` and `no-false-gap`, once in `long-outages` | Fixed in b8471a4 |
| In a partition of 2.5 windows, a node on the larger side gave up on two blocks that only the other side held | `complete`, once in `long-outages` at 5f71426. Both ended as `expired` | Open. The times fit the search's 5 s of patience with failing peers. The audit's leaders are not members, so no wait for a leader applied |
| A spare lost its primary for good when that moved | unready after 30 s | Fixed by 296703e |
| A member that had moved heard of a second move only after 3 s | 3.2 to 3.4 s, against 2 | Fixed by 296703e: at most 0.65 s in six moves |
| After an outage a node caught up with the window of its host's last logged tip | `caught-up`: it served 0.4 s before it had the newest blocks | Fixed in 1130b94 |
| With 256 MiB at full load, a prompt consumer fell behind beside backlog readers | `too_old` within 30 s in `load-wipes`, where 0.2.0 kept a p99 of 13 ms | With 512 MiB it kept up. Fixed in 5905bc6, which leaves a small limit enough to read ahead: at most 0.9 s behind, on a busy machine |

## The audit's own mistakes

| Mistake | Fix |
| --- | --- |
| Early fragments, and a fork's first block, named a parent id that was not the parent's, so the node rightly reported `parent_root` | they build on the real parent |
| Each early slot had its own leader. Two leaders and a fast clock then made a gap two slots before the window had passed | one leader signs them all, since the promise is about one. That case is no longer tried |
| A conflict in a slot that a gap had named counted as a slot that never ended | a gap is an ending |
| Conflicts were owed to a node that was wiped for longer than the window | they are owed only where blocks are |
| After a rollback the log's last events can be of slots that the consumer has ended, so it never reached the last `seq` | `streams-all` reads the log anew, and checks that each of them is such an event |
| A node was wiped while its prompt consumer was 18 s behind, and the unread blocks were held against it | the wipe waits for the consumer, up to 30 s, and prints how long |
| A spare was expected to fetch the version of a split block that its primary lacked | it can ask only its primary |

## Second reading

Another model, which wrote none of the changes above and no product code, judged each against the contract as it now stands, with late blocks.

| Change | Verdict |
| --- | --- |
| Early fragments and forks build on the real parent | Agreed. The leader was lying by accident, and the node's report was right |
| One leader signs all early slots | Agreed for the timing only. The contract forbids a gap over slots that are to come, and this one named past slots, so the audit's demand for a whole window was its own. But the case must still cost no block. The simulator holds it to that, with any leader early and wrong clocks |
| A gap is an ending for a slot with a conflict | Agreed. A second ending would break the rule of one |
| Conflicts are owed only where blocks are | Agreed. Catching up brings the proofs of the window, and a new log begins there |
| `streams-all` spares the events of slots that the consumer has ended | Right then, and too loose now. A block of a slot that ended without one is owed as `late`, so it is no longer spared |
| A wipe waits for the prompt consumer | Agreed. No node can give events of a log that is gone. It does hide a slow consumer, which only the printed figure and the timed scenarios show |
| A spare need not find the other version of a split block | Agreed. The contract gives a spare only its primary |
| The open row: two blocks `expired` in a partition | The check was right, and the node was wrong. Such blocks now come as `late`, and `no-lost-block` demands that |

### `long-outages --seed 2`

On 0.3.0 it failed `conflicts` four times in 630, and nothing else. In each case a leader gave the two sides of a partition different versions. One side had both, and reported
them. A node on the other side completed its version, and the partition outlasted the window, so nobody compared that slot again.

The check was wrong. The contract has a conflict reported as soon as the node holds the evidence, and has repair ask for what the window lacks. Beyond the window it promises
only blocks without a conflict. A validator that needs the other version fetches it by id. Bringing such proofs would mean comparing every old slot with every new partner, for ever.

The check now excuses exactly this: the node has a `block` of the slot, and was apart from node 0 from the slot's own time until it left the window. A `parent_root` is excused
if either of its two slots was, since it shows only while both are open to evidence.

Once slots ended by a timer, the same check failed for another reason: a node that let a lying slot expire in the partition never got its proof, where 0.3.0 had kept the slot open and fetched it.
For a short time that was excused too, as the contract does not promise it. But it was worse than the release, so the excuse was taken out, and repair now brings the proofs of ended slots.

## Late blocks

With `no-lost-block`, 0.3.0 failed seed 2 of `long-outages` on a second run: three blocks that node 0 held never reached up to three other nodes. Seed 3 passed, so the timing matters.
Its `outages` and `silent-hosts` failed too, once an owed slot had to end within a window and 2 s, and not 30 s.

| The audit's own mistake on the new node | Fix |
| --- | --- |
| A live start that is given an older block gets a gap for the slots in between, and those may be in the window | such a gap may name any slot up to the one in which the consumer joined |
| A consumer that left early was owed from its lowest block, even if that came in its last second, from a new log | only blocks that are old enough to make others due set its start |
| A node was wiped and then ran with a clock ten minutes fast. It was owed a slot of that run, which had left the window when its clock came right | an empty log begins with its first right clock. It has nothing else to go by, and the consumer got a gap |
