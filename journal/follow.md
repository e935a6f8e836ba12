# Follow: a stream without a cursor

## The problem

To get every block from `Subscribe`, a validator must handle `gap`, `late` and `maybe_had`, and call History and fetch by id. The Python example takes 276 lines for that.
The cursor must sum up all that a consumer has had in a few hundred bytes, so it forgets, and cursors and fills have had 41 bugs.

In `Follow` the consumer lists what it has above its root. Nothing is forgotten, so nothing is in doubt. The new Python example's loop and state take about 30 lines.

## The design

**One gate, three sources.** The log's newest records, look-ups in the archive and fetched ancestors all offer ranges to one `Gate`. It judges a range by slot, index and root, and never by a place in the log.
So a source may offer a range twice. A fourth source, of ranges that are not synced yet, can call `offer_range` too: the log's own record is then passed over, and only the `block` comes from the log.

**One list at both ends.** `Inventory` is in the protocol's crate. The node and the client note the same events in it.

**The backlog remembers slots, not reasons.** Any record that can't be passed on as it is marks its slot, and a look-up later compares the archive with the list.
That one rule covers a new call, a slow consumer, a trim, damage, a late block, a conflict, another version and a corrected schedule.

| Choice | Alternative, not built | Why |
| --- | --- | --- |
| Start at the log's end, and look up older slots by number. | Replay the log from the lowest slot. | New ranges would wait for the whole backlog, and late blocks would come out of order. |
| New records always go before the backlog. | Alternate batches. | The last range of a 1 MB burst would wait behind ten old batches. |
| A slot's second version comes only once it is whole. | Give its ranges as they are logged. | The list has only a block's last root. A first range can't be told from a repeat. |
| Only the first conflict of each kind in a slot comes. | One for each set, as in `Subscribe`. | A liar's few slots could fill the list and end every call. The others have no proof anyway. |
| An ancestor that the log can take is fetched into the log, 250 ms after repair has had its chance. | Leave it to repair. | Repair fetches what peers offer. It knows nothing of a link in a listed or unlogged block. |
| The client filters below its root, and calls again after 256 forgotten entries. | Call again at each root. | Each call would end the searches, so a fetch longer than a slot would never finish. |
| The list's memory is charged as it grows. | Charge the longest list at the start. | At 6 MiB each, a few followers would use up the API's memory. |

## Checks

Each fault was planted by hand and removed again.

| Planted fault | Tests of `stream` that fail, of 15 | Simulator seeds that fail, of 24 |
| --- | --- | --- |
| A range is taken without comparing its chained root (a splice) | 3 | 1, and 19 of 42 with `--trust` |
| An open version is given beside a whole block (a repeat) | 2 | 5 |
| Listed blocks' parents are not wanted | 7 | 20 |
| Given blocks' parents are not wanted | 3 | 10 |
| A `late` record is ignored | 1 | 1 |
| A leader may have several searches | 3 | not run |
| An ancestor goes past a log that could take it (a `block` before its sync) | 0; the node's tests catch it | 3 |

The splice also fails the test on node processes. A node that ignores the list fails the Python check and `keelway testnet --attack followers`.
At first 174 seeds missed the ignored `late`, because a later call or search brought the block before the check at the end. The simulator now checks whenever a call is idle.

The simulator's followers send no message, and read ancestors straight from reachable nodes' logs. Over 200 seeds every other count was the same with and without them, and they added 14% of CPU time.
So fetching over the network and into the log is tested only on running nodes.

A wrong guess: hanging up and moving at random would meet other versions often enough. It gave one `diverged` in 200 seeds, since small blocks arrive within one step.
A follower now leaves its node in the middle of a split block, which gives 482 in 300 seeds.

## A first measurement

One node at full load, with its log in memory. It shared four cores of a busy machine with the senders and three or four consumers, so only the comparison means anything.
Each command started 1 GB or more behind, and printed JSON for 7 s.

| Command | New ranges | Their wait | Old bytes |
| --- | --- | --- | --- |
| `follow --from-slot 0` | 22,005 | p50 13 ms, p99 60 ms | 524 MB |
| `tail` | 0 | | 1,123 MB |

`follow --live` had 14 and 78 ms in the same run, so the backlog added nothing that this could show. The target of 5 ms needs a quiet machine.

## What a new range waits behind

With the [old reads beside the call](early-ranges.md#results), p99 was still 19 to 24 ms. Two waits were left.

| Wait | Fix |
| --- | --- |
| The slot under way as a call starts comes from the archive. On a node without peers nobody had used that, so it first read the whole window's records, and held the call meanwhile. | The pool refreshes the archive within 100 ms of a commit. |
| Old batches filled the socket's 2 MiB. A consumer that replays 200 MB/s needs 10 ms for those. | While a follower has old slots to come, its socket takes 256 KiB. |

HTTP/2 holds one batch, and the Rust client reads nothing ahead. A stock client's own window, and TCP's buffers, are not bounded by this.

These are three rounds of `lone:7 --stream follow --consumer-delay 5.6`, with the switches of "Trial: submit on connections that the caller's task drives". The log was in memory, and all shared four cores of a busy machine.

| | p99 in ms | The backlog's MB/s |
| --- | --- | --- |
| Before | 52; 53; 56 | 250; 233; 329 |
| A fresh archive | 11.8; 14.8; 9.2 | 210; 259; 263 |
| And the small socket | 8.4; 7.4; **156**, not traced | 268; 268; 299 |
| A follower with no backlog | 8.7; 6.9; 13.1 | |

On 16 cores that other tests were using, with a call that began in mid-slot so that this slot was not timed, all three had 8 to 21 ms.
Fewer long reads at once, 256 KiB in place of 1 MiB, showed nothing there. Nor did the small socket for a slowed consumer: 26 and 56 ms against 20 and 28.

## Left open

- Early ranges, and History along a chain.
- A follower that stops reading keeps its fetched ancestors, at most four, in their unnamed files. It does not make way as a stuck fetch does.
- Followers of one node don't share their searches.
- An ancestor that is fetched into the log does not count against repair's budget for filling. Only the 250 ms pace it.
