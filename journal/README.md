# The journal

Each entry records a design decision or an investigation: the problem, the options with their figures, the wrong guesses and the choice.
Entries describe the code of their day. [Architecture](../docs/internals/architecture.md) describes today's.

Within a subject, the decisions that still stand come first. The last column names the later entries that replaced one, wholly or in part.

[bugs/](bugs) has a file for each bug, with its cause, its fix and a status: `fixed`, `open`, or `limit` for one that the design accepts. [Known issues](../docs/known-issues.md) lists the open ones.

## Start here

| Entry | Decision or finding |
| --- | --- |
| [where-the-time-goes](where-the-time-goes.md) | Each stage's share of one node's latency, beside a measured floor. |
| [tails-at-the-limits](tails-at-the-limits.md) | The same under the worst loads: late sets, floods and hostile seats. |
| [where-the-time-goes-2500](where-the-time-goes-2500.md) | The same from a leader to 2,500 members. The rig's tunnels and CPUs gave way first. |
| [layout](layout.md) | Crates, folders and names that a newcomer can read. Its table gives today's names for the words of older entries, such as *sieve* and *witness*. |

## Receiving packets

| Entry | Decision or finding | Replaced |
| --- | --- | --- |
| [ring](ring.md) | An eBPF socket filter drops needless packets and puts the rest in a shared ring. A full ring overflows into the sockets. | |
| [pressure](pressure.md) | A full unverified queue is checked, unless packets wait unread and the node will not catch up. | |
| [skipping-slots](skipping-slots.md) | A node without peers that is past its CPU skips whole slots, by name. | |
| [sieve](sieve.md) | All workers share one queue of unverified packets, so forgeries never reach the owner. | in part, by [pressure](pressure.md) |
| [gathering-slow-sets](gathering-slow-sets.md) | A slow set's packets wait in that queue, and are checked together. | |
| [past-the-cpu](past-the-cpu.md) | A node that falls behind has the kernel drop whole slots, so that the others complete. | in part, by [skipping-slots](skipping-slots.md) |
| [least-memory](least-memory.md) | Short memory is shared among the slots that use it, cheap ones first, and a standalone node gets a second worker. | |
| [shards](shards.md) | Sets live in shards with a lock each. The owner keeps what is node-wide. | |
| [a-taken-core](a-taken-core.md) | A pinned helper may move to any core for the length of a step. | |
| [drops-in-runs](drops-in-runs.md) | A full socket drops long runs, which cost whole sets. Dropping at random before that was tried and removed. | |
| [short-of-cpu](short-of-cpu.md) | Attempts at shuffled small sets on one or two cores. None was kept. | |
| [sources-and-groups](sources-and-groups.md) | Feeds are compared on a sample of their packets, and a node can join multicast groups. | |
| [packet-prototype](packet-prototype.md) | The throwaway trials before that design. | |
| [peak-load](peak-load.md) | A million packets a second, by removing work in order of its size. | in part, by [shards](shards.md), [ring](ring.md) |
| [packet-path](packet-path.md) | One reader, pinned helpers and one lock. The reader and helpers remain, with other rules. | in part, by [shards](shards.md), [ring](ring.md), [sieve](sieve.md) |
| [saved-checks](saved-checks.md) | Time at the socket earns signature checks, which tells a pause from a flood. | **by** [sieve](sieve.md), [pressure](pressure.md) |
| [work-at-the-kth-packet](work-at-the-kth-packet.md) | The reader forecasts when a set completes, and works then. | **by** [sieve](sieve.md), [ring](ring.md) |
| [unverified-queue](unverified-queue.md) | The groups with the most positions are checked first. This is 0.3.0's queue, not today's. | **by** [saved-checks](saved-checks.md), [sieve](sieve.md) |
| [one-owner](one-owner.md) | All sets sit behind one lock, and workers wake with the load. | **by** [packet-path](packet-path.md), [shards](shards.md) |
| [node-threads](node-threads.md) | The kernel steers each packet to the thread that owns its set. | **by** [one-owner](one-owner.md) |
| [floods](floods.md) | Idle threads help a flooded one, and shed by a sender's record. | **by** [unverified-queue](unverified-queue.md) |

## Hashing, coding and signatures

| Entry | Decision or finding | Replaced |
| --- | --- | --- |
| [erasure-code](erasure-code.md) | Coefficients come from Lagrange's formula, with no matrix and no cache. | |
| [sha256-kernels](sha256-kernels.md) | Own SHA-256 kernels for AVX-512 and for tree nodes on SHA-NI, and libraries for the rest. | |
| [set-cost](set-cost.md) | A partial set keeps each fragment's path and no tree, and positions past the k-th wait a round. | |
| [cost-of-a-set](cost-of-a-set.md) | What a set costs the workers beside its limit. Key tables shrink when leaders are many. | |
| [kernels-near-their-limits](kernels-near-their-limits.md) | Each change to the kernels, timed alone. Most targets were missed. | |
| [signature-combs](signature-combs.md) | A leader's key gets a comb table of 48 KiB. | |
| [signatures-on-avx2](signatures-on-avx2.md) | Ed25519 on AVX2 multiplies with floats. | |
| [signature-checks](signature-checks.md) | Checks run side by side in vector lanes, from window tables, with `verify_strict`'s verdict. | in part, by [signature-combs](signature-combs.md) |
| [signature-tables](signature-tables.md) | Which keys get a table, within a budget. | in part, by [signature-combs](signature-combs.md) |

## Memory, and sharing among slots

| Entry | Decision or finding | Replaced |
| --- | --- | --- |
| [one-account](one-account.md) | One price for each slot, from the sets that it opens, drops and holds, replaces four rules of admission. | |
| [one-pool](one-pool.md) | All sets share one pool of memory, and the least served slot gets an eighth of the turns. | |
| [hostile-seats](hostile-seats.md) | A burst of tiny sets is spread over commits. The owner's lock was not the cause of the tail. | |
| [small-incomplete-sets](small-incomplete-sets.md) | Small incomplete sets take less memory, and packets that were put aside drain. | |
| [rows](rows.md) | A finished or dropped set leaves one small row, so no slot is parked in the log. | |
| [one-leaky-bucket](one-leaky-bucket.md) | One type serves every pace in the node. | |
| [threads-at-the-start](threads-at-the-start.md) | Every thread starts with the node, and blocking work shares one pool. | |
| [seats](seats.md) | Several proposers are seats, `slot % N`, and a slot's length became a round's. | |
| [blocks-without-parity](blocks-without-parity.md) | Parity that a leader never sent counts as a cost of its own at the relay. | |
| [putting-packets-aside](putting-packets-aside.md) | A suspect slot's packets wait in spare memory, and are not discarded. | in part, by [one-account](one-account.md) |
| [cost-per-packet](cost-per-packet.md) | Slots share by their cost for each recent packet. | in part, by [blocks-without-parity](blocks-without-parity.md), [one-pool](one-pool.md), [one-account](one-account.md) |
| [fair-sharing](fair-sharing.md) | Everything that slots share is one fair queue, weighted to the tip. | in part, by [cost-per-packet](cost-per-packet.md) |
| [churning-liar](churning-liar.md) | A late worker skips lone parity of unknown sets. | **by** [putting-packets-aside](putting-packets-aside.md), [one-account](one-account.md) |
| [memory-and-drops](memory-and-drops.md) | A shared cut-off drops the oldest sets across threads, and large slots are parked. | **by** [one-owner](one-owner.md), [rows](rows.md), [one-pool](one-pool.md) |

## Conflicts, gaps and late blocks

| Entry | Decision or finding | Replaced |
| --- | --- | --- |
| [sequencer](sequencer.md) | A new set is checked against at most seven neighbours, by the same predicate that checks a proof. | |
| [late-blocks](late-blocks.md) | Each slot has one timer. An ending only tells consumers to stop waiting, and the block may still come as `late`. | |
| [ancestry](ancestry.md) | One type knows ancestry for the sequencer, cursors and History. | |
| [one-entrance](one-entrance.md) | Fetched blocks and proofs enter the log in one way, and the forwarder follows the log. | |
| [signed-sets](signed-sets.md) | Types keep a set whose signature was not checked out of the log. | |
| [whose-sets](whose-sets.md) | Sets that were logged under another schedule are checked again when read. | |
| [parent-root-of-closed-slots](parent-root-of-closed-slots.md) | Links between blocks are checked after their slots have closed too. | in part, by [table-of-slots](table-of-slots.md) |
| [outages-and-gaps](outages-and-gaps.md) | Parent links and peers' holdings show what was missed. A node searched its peers before it gave up. | in part, by [late-blocks](late-blocks.md) |
| [block-whose-slot-closes-meanwhile](block-whose-slot-closes-meanwhile.md) | A block whose slot closed during its hand-over cost only time, so nothing was changed. | **by** [one-entrance](one-entrance.md) |
| [marks-of-old-slots](marks-of-old-slots.md) | Marks of what was forwarded of closed slots, stored at a clean stop. They are no longer stored. | **by** [one-entrance](one-entrance.md), [only-the-last-releases-wire](only-the-last-releases-wire.md) |

## The log

| Entry | Decision or finding | Replaced |
| --- | --- | --- |
| [log-writes](log-writes.md) | Direct writes, with buffered ones as the fallback, against raft-engine. | |
| [one-sync](one-sync.md) | A commit takes one sync, with a copy of its events in a ring in place of a receipt. | |
| [commit-round-trips](commit-round-trips.md) | Two of a commit's five trips to the disk were our own doing. | |
| [commits-in-flight](commits-in-flight.md) | On a slow disk, the pool writes several commits at once. | |
| [one-commit-path](one-commit-path.md) | Every commit takes one path, and only its writer differs. | |
| [commit-size-and-trimming](commit-size-and-trimming.md) | A commit may grow when syncs are slow, and a slot closes before the trim reaches it. | |
| [full-disk](full-disk.md) | The log takes at most 7/8 of its disk, and trims at once when a commit finds no room. | |
| [table-of-slots](table-of-slots.md) | A catalog in the checkpoints finds a slot's records. `redb` was tried first. | |
| [read-ahead](read-ahead.md) | A reader tells the log what it will need, and the log guesses nothing. | |
| [restart-time](restart-time.md) | Where a restart on a full log spends its second. | |
| [compression](compression.md) | LZ4 halved the bytes written, and was removed. | |
| [the-log-trims-whoever-is-reading](the-log-trims-whoever-is-reading.md) | Subscribers' places are gone. One that the trim passes gets `too_old`. | |
| [log-format](log-format.md) | Files are reused, and a later commit's head tells damage from a half-written tail. | in part, by [commits-in-flight](commits-in-flight.md), [one-sync](one-sync.md) |
| [log-reads](log-reads.md) | Each sealed segment has an index, so a restart reads little. | in part, by [table-of-slots](table-of-slots.md) |
| [shelves](shelves.md) | Lists that overflow a checkpoint point to an older one. | **by** [table-of-slots](table-of-slots.md) |

## The API and its consumers

| Entry | Decision or finding | Replaced |
| --- | --- | --- |
| [follower-list](follower-list.md) | A follower's list costs no block. | |
| [freed-sets](freed-sets.md) | One late set frees many MB: the cache, the ledger's pace and `tail`'s two threads. | |
| [parents-across-a-halt](parents-across-a-halt.md) | A link with the greatest offset finds its parent by id. | |
| [grpc-or-plain-frames](grpc-or-plain-frames.md) | gRPC carries the bytes too, since plain frames saved under 0.02 cores. | |
| [old-or-new-first](old-or-new-first.md) | A follower that is slower than the chain gets old ranges first, and a faster one new ranges. | |
| [early-ranges](early-ranges.md) | A follower can take ranges before their sync. | |
| [ancestors-ahead](ancestors-ahead.md) | A follower's old ancestors are fetched before it asks for them. | |
| [cursors](cursors.md) | A cursor holds the consumer's whole position, so it outlasts a wipe or a rollback. | |
| [fill](fill.md) | The client's gap filling keeps asking, and never ends a slot itself. | |
| [consumers-with-seats](consumers-with-seats.md) | With several seats, History names an empty seat's slots as gaps. | |
| [a-backlog-at-its-readers-pace](a-backlog-at-its-readers-pace.md) | What a late set frees is released as fast as the slowest consumer reads. | |
| [consumer-speed](consumer-speed.md) | Long reads use huge pages, and give way to commits. | |
| [durable-to-consumer](durable-to-consumer.md) | Each change between a commit and its consumer, timed alone. | |
| [log-to-consumer](log-to-consumer.md) | Faster old blocks for followers, bursts through the commands, and cursors with seats. | |
| [api-memory](api-memory.md) | The API's limits follow from `memory-limit`. | |
| [remote-api](remote-api.md) | Clients over TCP get TLS, tokens, a thread of their own and a quota for each role. | |
| [clients](clients.md) | The Python and TypeScript clients generate their messages from the `.proto` at install. | |
| [follow](follow.md) | `Follow` has no cursor: the consumer lists what it has above its root. | in part, by [old-or-new-first](old-or-new-first.md) |
| [consumer-gaps](consumer-gaps.md) | Each subscriber gets the gaps that its own cursor shows. | in part, by [late-for-consumers](late-for-consumers.md) |
| [late-for-consumers](late-for-consumers.md) | A cursor remembers the slots that ended without a block, so their blocks come as `late`. | in part, by [ancestry](ancestry.md), [fill](fill.md) |
| [api-limits](api-limits.md) | The node runs HTTP/2 itself, with quotas that refuse a newcomer. | in part, by [api-memory](api-memory.md) |

## Leading

| Entry | Decision or finding |
| --- | --- |
| [notes-after-a-wrong-tip](notes-after-a-wrong-tip.md) | The notes of begun slots outlast a clock that jumps. |
| [producing](producing.md) | The node encodes a leader's plain bytes, and the validator signs each root. |
| [submitting](submitting.md) | A submitted set is checked once, by its recovery, and calls run side by side. |
| [leaders-path](leaders-path.md) | The relay sends straight from the leader's request, with helpers. |

## Old blocks

| Entry | Decision or finding | Replaced |
| --- | --- | --- |
| [one-transfer](one-transfer.md) | One loop fetches whole blocks, with a race among holders for each. | |
| [history-along-a-chain](history-along-a-chain.md) | A caller that knows one block's id gets its ancestors with no search of empty slots. | |
| [has-lacks-or-does-not-know](has-lacks-or-does-not-know.md) | A peer can answer that it does not know, and a miss counts the unreachable. No timer turns silence into a fact. | |
| [fetch-by-id](fetch-by-id.md) | One check serves every source, and a block waits on the disk until it is checked. | in part, by [looking-for-ever](looking-for-ever.md), [one-transfer](one-transfer.md) |
| [history](history.md) | History walks forward by slot, and only checked parent links show a gap. | in part, by [late-for-consumers](late-for-consumers.md), [what-history-knows](what-history-knows.md) |
| [what-history-knows](what-history-knows.md) | History passes over a slot only after it has asked every peer in reach. | in part, by [has-lacks-or-does-not-know](has-lacks-or-does-not-know.md) |

## Relaying

| Entry | Decision or finding |
| --- | --- |
| [relay-tree](relay-tree.md) | One hop of relays, with duty by stake up to a cap. Two hops were built and removed. |
| [heeding-echoes](heeding-echoes.md) | A leader replaces the relays whose echoes are missing, and serves the next leader first. |
| [lanes](lanes.md) | Keyed permits, lanes by zone, and members that report what they received. |
| [all-parity](all-parity.md) | A leader sends all of a set's parity at once. Holding some back saved a quarter of the bytes, but lost blocks. | |
| [near-relays-stay-the-default](near-relays-stay-the-default.md) | Near relays against the plain tree, under loss and lies. |
| [relaying-for-seats](relaying-for-seats.md) | A relay groups many slots' fragments by receiver, and keeps an account for each leader. |
| [relay-sockets](relay-sockets.md) | The relay remembers nothing about a destination's errors, and replaces a socket that is stuck. |
| [lost-on-the-first-hop](lost-on-the-first-hop.md) | Sets that are lost at the leader's own link are sent again quickly, since pacing can't cure that. |
| [member-cost](member-cost.md) | What relaying adds to a node's CPU and latency. |
| [one-upload-budget](one-upload-budget.md) | Duty, repair, transfers and observers share one budget, in order of rank. |
| [near-relays](near-relays.md) | A leader's relays are the members near it, and part of the parity was held back. | in part, by [all-parity](all-parity.md) |

## Repair and catching up

| Entry | Decision or finding | Replaced |
| --- | --- | --- |
| [evidence](evidence.md) | One verdict, made from peers' lists, decides "ready" and a leader's parent. | |
| [listing-a-backlog-once](listing-a-backlog-once.md) | Long polls are packed, a backlog is listed once, and transfers keep a share of a peer's rate. | |
| [peer-transport](peer-transport.md) | Peers talk TLS over TCP, with raw public keys. | |
| [fast-repair](fast-repair.md) | A lost set is asked of a near peer at once, and hostile slots can't fill a poll's answer. | |
| [looking-for-ever](looking-for-ever.md) | While a past slot is lacking, the node visits its peers in turn, without end. | |
| [repair-follows-changes](repair-follows-changes.md) | A step of repair reads only the slots that have changed. | |
| [a-peers-word-in-repair](a-peers-word-in-repair.md) | A peer's claim counts only as far as its deliveries back it. | |
| [unready-when-unsure](unready-when-unsure.md) | A node that can't know whether it has caught up stays unready, and names the flag that overrides that. | |
| [catching-up-at-the-links-speed](catching-up-at-the-links-speed.md) | Answers are read on the pool, so that one thread no longer caps catching up. | |
| [where-catching-up-takes-its-time](where-catching-up-takes-its-time.md) | Four cores were the limit. None of six trials was kept. | |
| [catching-up-by-probes](catching-up-by-probes.md) | A pace that goes by probes of the link's delay was built and taken back. | |
| [catching-up-on-logged-sets](catching-up-on-logged-sets.md) | A node catches up on whole logged sets, with no parity or proofs to rebuild. | |
| [repair](repair.md) | A node polls its peers, and asks only for what they offer. | in part, by [looking-for-ever](looking-for-ever.md) |
| [catching-up-by-measured-room](catching-up-by-measured-room.md) | The spare upload bounds a server's rate, and repair yields to live packets. | in part, by [one-upload-budget](one-upload-budget.md) |
| [catching-up-from-afar](catching-up-from-afar.md) | Why a far node on a lossy link never caught up, and what cured it. | in part, by [catching-up-on-logged-sets](catching-up-on-logged-sets.md) |
| [catching-up-speed](catching-up-speed.md) | The first measurements, when a node caught up by repair. | **by** [catching-up-on-logged-sets](catching-up-on-logged-sets.md) |
| [a-starters-window-under-a-stale-tip](a-starters-window-under-a-stale-tip.md) | A starter with a stale tip logs more than half of its log, but only of its own window. | |

## Members, keys and observers

| Entry | Decision or finding | Replaced |
| --- | --- | --- |
| [records](records.md) | Members find each other by signed records from an entrypoint. A record alone moves nobody. | |
| [the-rank-of-a-node](the-rank-of-a-node.md) | Nodes with one key have a total order, and none gives way on hearsay. | |
| [tickets](tickets.md) | Members tag their datagrams, so that in a flood the kernel drops only strangers'. | |
| [delegation](delegation.md) | A node runs on a delegated key. A newer delegation voids older ones to other keys. | |
| [review-of-keys](review-of-keys.md) | A model's review of how keys are used. The derivations held, and the faults were around them. | |
| [observers](observers.md) | A node without stake gets blocks and schedules from upstreams, for as long as a connection lasts. | |
| [only-the-last-releases-wire](only-the-last-releases-wire.md) | A release speaks only its own protocols and the last release's. Signed permits and stored relay marks are gone. | |
| [moves-and-spares](moves-and-spares.md) | One greeting serves moves, spares and takeovers. A node that meets its own key becomes a spare. | in part, by [who-is-the-member](who-is-the-member.md), [records](records.md) |
| [who-is-the-member](who-is-the-member.md) | Peers' votes make a node the member, and the member names its own address. | in part, by [the-rank-of-a-node](the-rank-of-a-node.md) |
| [handshakes-in-a-large-cluster](handshakes-in-a-large-cluster.md) | Moves and comparisons are paced, since their handshakes crowded out catching up. | in part, by [records](records.md) |

## Epochs, the tip and RPCs

| Entry | Decision or finding | Replaced |
| --- | --- | --- |
| [keys-travel-with-sets](keys-travel-with-sets.md) | What was checked under a key carries that key, so a schedule's correction holds at once. | |
| [members-compare-their-chains](members-compare-their-chains.md) | Members tell each other their tips, seats, slot lengths and leaders. | |
| [epochs](epochs.md) | The validator and the RPCs feed one store of epochs, and schedule files rank above both. | |
| [schedule-loading](schedule-loading.md) | A schedule file is read as a stream, and takes 4 bytes a slot. | |
| [slot-length](slot-length.md) | One timing type converts slots and times, so slots can have any length. | |
| [what-bears-out-a-tip](what-bears-out-a-tip.md) | A source's tip may only widen the window. Every other use needs signed blocks as evidence. | |
| [trusting-the-rpc](trusting-the-rpc.md) | The leaders are those that most RPCs name, or the first one's in a tie. | |
| [pacing-an-rpc](pacing-an-rpc.md) | After an RPC's first refusal, calls to it are spaced and sent again. | |
| [who-may-replace-leaders](who-may-replace-leaders.md) | RPCs were ranked by whether their answers had changed, and leaders were put on trial. | **by** [trusting-the-rpc](trusting-the-rpc.md) |
| [holding-packets](holding-packets.md) | Packets were held while an RPC might be wrong. | **by** [trusting-the-rpc](trusting-the-rpc.md) |

## Solana

| Entry | Decision or finding |
| --- | --- |
| [whole-blocks-from-validators](whole-blocks-from-validators.md) | Whole blocks are fetched from Solana's validators. |
| [solana-rules](solana-rules.md) | The node reads Alpenglow's parent markers, and gives Alpenglow's ids in new fields. |
| [solana-gossip](solana-gossip.md) | A node joins Solana's gossip with an unstaked key, for Turbine and repair. |
| [entries](entries.md) | The node serves ShredStream's entries, checked with that proxy's own client. |
| [captures](captures.md) | Captures are read with `pcap-file` and `etherparse`, and were checked against real tools. |
| [replay](replay.md) | A replay runs on the capture's clock, and rereads the log only after an unclean stop. |

## Operators and the manual

| Entry | Decision or finding |
| --- | --- |
| [operator-tools](operator-tools.md) | `status` tells a closed firewall from an idle chain by its peers and by a test packet. |
| [truthful-status](truthful-status.md) | `serving` and `ready` are two gauges, and the alerts were tried on real faults. |
| [what-the-validator-feels](what-the-validator-feels.md) | `status` reports missing blocks and recent waits, and names peers and leaders. |
| [first-use](first-use.md) | What a first use of the README turned up, and how to get blocks flowing without a validator. |
| [manual-trial](manual-trial.md) | A model ran a cluster from the manual alone. Pages now open with the reader's task. |
| [plain-manual](plain-manual.md) | Limits say what a user would see, in whole sentences. |
| [shorter-manual](shorter-manual.md) | A sentence stays on a user's page only if a user would act on it or rely on it. |
| [start-pages-in-ci](start-pages-in-ci.md) | CI runs the start pages' commands, and waits for the output that they show. |
| [narrowed-promises](narrowed-promises.md) | Each place where the manual promised less than the contract, and what became of it. |

## Test rigs

| Entry | Decision or finding |
| --- | --- |
| [simulator](simulator.md) | A seeded simulator drives production code, with a fake disk, clock and network. |
| [whole-nodes-in-virtual-time](whole-nodes-in-virtual-time.md) | Whole nodes run deterministically, on about 40 replaced system functions. |
| [lying-peers](lying-peers.md) | A simulated liar twists an honest answer. |
| [network-model](network-model.md) | A model of 2,500 members simulates only rounds, with the real routing and repair. |
| [testnet-design](testnet-design.md) | One plan, four roles and one report. Checkers derive the truth from the seed. |
| [testnet-senders](testnet-senders.md) | The testnet sends from several threads, and counts the load that it really offered. |
| [testnet-measures](testnet-measures.md) | How the testnet measures floods, a member's duty and a fleet. |
| [measuring-by-stage](measuring-by-stage.md) | Stamps behind a cargo feature time each stage. |
| [measuring-peak-load-and-follow](measuring-peak-load-and-follow.md) | A sender for peak load, a slow disk, and checks of `Follow` on real nodes. |
| [fuzzing](fuzzing.md) | Fuzz targets hold the leader's key, and so get past the signature. |
| [planted-faults](planted-faults.md) | Faults are planted by exact replacements of text, and named tests must then fail. |
| [cost-search](cost-search.md) | A seeded search draws attacks from a list of choices, and varies the costliest. |
| [search-for-delays](search-for-delays.md) | That search also measures how long honest slots wait. |
| [search-with-honest-blocks](search-with-honest-blocks.md) | It draws the honest blocks and the disk too. |
| [upgrade-to-0.8](upgrade-to-0.8.md) | CI upgrades a small cluster one node at a time. At full load, the upgrade has not been shown. | |
| [guards-for-a-redesign](guards-for-a-redesign.md) | Fixed bugs keep their scripts, and each release is tested beside the last. |
| [ci-time](ci-time.md) | Tests run under nextest, the long ones first, and CI's checks run side by side. |

## Audits and reviews

| Entry | Decision or finding |
| --- | --- |
| [independent-audit](independent-audit.md) | An audit that was written from the documents alone records first and judges afterwards. |
| [audit-of-gaps](audit-of-gaps.md) | The audit checks holes and gaps by parent links, and not by the clock. |
| [audit-of-0.5.0](audit-of-0.5.0.md) | The promises of 0.5.0, each with its check, and the faults found. |
| [what-the-audit-found-beside-full-logs](what-the-audit-found-beside-full-logs.md) | Three failing scenarios, traced. Two looser checks were taken back. |
| [power-cuts-and-promises](power-cuts-and-promises.md) | Clients' records under power cuts, held against one sync and early ranges. |
| [record-check-of-0.7](record-check-of-0.7.md) | Records, epochs, observers, delegations and remote clients, checked together under faults. |
| [record-check-at-peak](record-check-at-peak.md) | Clients' records at peak load. No client got a wrong byte. |
| [record-check-of-0.8](record-check-of-0.8.md) | The same check on the last changes before 0.8.0: takeovers, hostile seats, near relays and floods. |
| [new-attacks](new-attacks.md) | Attacks that a reading of 0.3.0's core found and the search could not draw. |
| [code-review-of-0.7](code-review-of-0.7.md) | Repeats, large types and private words before 0.7.0: what was fixed, and what stood. |
| [reading-against-sources](reading-against-sources.md) | What 0.8.0 assumes of the kernel, Agave and the gRPC libraries, checked against their source and on Linux 6.1 and 6.12. |
| [blind-spots](blind-spots.md) | What the checks of 0.5.0 could not see, and what became of each. |
| [open-leads](open-leads.md) | Oddities that testers saw and nobody has traced. |

## Failing seeds and changed tests

| Entry | Decision or finding |
| --- | --- |
| [seeds-that-lead](seeds-that-lead.md) | Fourteen failing seeds of whole nodes are traced, and new seeds lead by `MayLead`. |
| [rare-seeds](rare-seeds.md) | The causes of four failures among 50,000 seeds. |
| [last-seeds-of-0.5.0](last-seeds-of-0.5.0.md) | The causes of 19 failures among 100,000. |
| [seeds-of-0.7](seeds-of-0.7.md) | Seeds beyond CI's still failed. Each bug got a direct test, and no pinned seed. |
| [checks-that-refused-true-answers](checks-that-refused-true-answers.md) | Wrong checks of the simulator were replaced by ones that allow only what the contract does. |
| [loosened-checks](loosened-checks.md) | Checks that had been weakened in place of a fix, and which were put back. |
| [second-reading-of-late-blocks](second-reading-of-late-blocks.md) | A second reading of the faults and changed tests that came with late blocks. |
| [second-reading-of-0.5.0](second-reading-of-0.5.0.md) | Every test line that was removed after 0.4.0, read against its replacement. |
| [tests-that-raced](tests-that-raced.md) | Cluster tests that failed on a busy machine while the node was right. |
| [trimmed-fill-test](trimmed-fill-test.md) | A test of gap filling was wrong in two ways, and was replaced. |

## Measurements

Each entry measures the code of its day. [Performance](../docs/performance.md) has the current figures.

| Entry | Decision or finding | Replaced |
| --- | --- | --- |
| [baseline](baseline.md) | The first commit that ran end to end held half of full load. | |
| [figures-of-earlier-versions](figures-of-earlier-versions.md) | The figures of 0.1.0 to 0.3.0. | |
| [figures-of-0.4.0](figures-of-0.4.0.md) | 0.4.0 against 0.3.0 and its targets. | |
| [figures-of-0.5.0](figures-of-0.5.0.md) | 0.5.0 against 0.4.0 and its targets. | |
| [figures-after-0.6.0](figures-after-0.6.0.md) | The series from 0.6.0 to 0.7.0. | |
| [cost-of-slot-length-and-small-sets](cost-of-slot-length-and-small-sets.md) | Slot lengths and smaller sets cost nothing measurable. | |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes of 0.7.0 cost in time. | |
| [figures-of-the-ring](figures-of-the-ring.md) | The ring, the unverified queue and seats against 0.7.0. | |
| [figures-of-the-cost](figures-of-the-cost.md) | The work on cost against 0.7.0, with what got worse. | |
| [figures-of-0.8.0](figures-of-0.8.0.md) | 0.8.0 against 0.7.0 in runs of 30 s, and the tails that shorter runs had hidden. | |
| [delivery-tail](delivery-tail.md) | Options for the p99 after recovery. The ledger keeps its thread, and new files were still filled with zeros. | in part, by [one-sync](one-sync.md), [waiting-for-a-core](waiting-for-a-core.md) |
| [waiting-for-a-core](waiting-for-a-core.md) | The slowest sets wait for a core, so helpers come sooner, long work gives way and memory is warm. | |
| [firedancer-comparison](firedancer-comparison.md) | The core against Firedancer's resolver, on the same captures. | |
| [real-machines](real-machines.md) | What the first runs on real machines showed, such as a leader that lost its blocks to a slow clock. | |
| [fleet-of-0.5.0](fleet-of-0.5.0.md) | 2,500 nodes on 120 machines, under eight kinds of fault. | |
| [fleet-of-0.7.0](fleet-of-0.7.0.md) | 2,500 members and 5,000 observers on 110 machines, and an upgrade from 0.6.0. | |
| [records-and-observers-at-scale](records-and-observers-at-scale.md) | 2,500 members and 5,000 observers, and an upgrade while they ran. | |
| [a-machine-for-each-member](a-machine-for-each-member.md) | 102 machines with 16 proposers. The model holds in the calm, and five things gave way when a site lost power. | |
| [after-overload-and-power-loss](after-overload-and-power-loss.md) | Nine machines get every block back after full links and a power loss, but slowly beside hostile seats. | |

## The code's layout

| Entry | Decision or finding |
| --- | --- |
| [three-crates-for-reassembly](three-crates-for-reassembly.md) | The packet path, the sequencer and their shared types are three crates. |
