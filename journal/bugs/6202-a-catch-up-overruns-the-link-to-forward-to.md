# 6202: a catch-up loses its first blocks on a link as fast as `upload`

Status: fixed

It is what was left of [bug 4801](4801-backlog-lost-on-forwarding.md). A model that tested the fix of 5411 found it.

**How it showed.** A member with `upload=400Mbit` caught up on 8 blocks of 200 sets. The node behind its `forward-to` had a link of that speed, with a queue of 30 batches, and lacked one to three of the first blocks.

**Cause.** The workers passed repaired fragments on at once, until the upload was filled 25 ms ahead. That is about 30 batches, and the backlog's steps came on top. The link dropped packets only in the catch-up's first second or so.

**Fix.** While a node catches up, all repaired fragments join the paced backlog, unless it forwards only to loopback addresses. No member gets those fragments then.

| Rule | Runs that lost a block | Batches dropped in a run |
| --- | --- | --- |
| As it was | 4 of 6 | 10 to 46 |
| A step waits until the relay has sent the last one. That was a wrong guess | 8 of 9 | 10 to 88 |
| That, and the workers fill only 5 ms ahead | 0 of 6 | 0 to 9 |
| Repaired fragments always join the backlog, which also delays them for members | 0 of 6 | 0 |
| They do so in a catch-up | 0 of 9 | 0 |

**Cost.** A live set that needs repair during a catch-up waits behind the backlog, for spares, `forward-to` and that node's observers. Before, it did so only while the upload was full. A node that forwards takes one more lock for each batch of packets.

**Tests.** `backlog_of_many_sets.py limit=1` and `repaired_fragments_wait_while_forward_to_fills_the_upload`.
