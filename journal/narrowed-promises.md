# Where the narrowed promises stand

The manual of 0.5.0 promised less than the brief or the contract in 30 places, and contradicted itself in 13. This page says what became of each, and of [22 more in 0.7.0](#the-exceptions-of-070).
A model wrote it from the code, the manual and [the bugs' records](bugs). Ids such as B6 are those of the frozen list of promises, and § marks a section of the contract.

| Verdict | Meaning |
| --- | --- |
| Restored | A fix ended the exception. The bug's record names its test. |
| Known issue | It has a row in [the README](../README.md#known-issues). |
| Allowed | The contract says the same. |
| No design | No node can keep the promise there. |
| **Still narrowed** | None of those. The [first table](#still-narrowed) says how bad it is. |

A † means that the bug's script was run again for this page, once, on real processes of 59b278b, and passed. All else is from reading.

## Still narrowed

Worst first. None has a row in the README or a test that shows it, and none was reproduced for this page.

| | What | Harm | What a fix would take |
| --- | --- | --- | --- |
| N7 | [Witnesses](lanes.md#witnesses) now find a relay that sends only to the leader. Left: liars with over half of the duty, liars that serve only the leader's zone or pose as 0.6.0, and clusters under 16. | Over a second | Witnesses in every zone, who report hashes and so need no tickets. |
| N8 | Catching up can fill a slow link, and so delay live blocks. | Time | Pace transfers by the growth of their round trips. |

## The exceptions

| Promise | Exception in 0.5.0 | Now |
| --- | --- | --- |
| B6, M7, S7 | Beside liars, only blocks with parity are covered, and a disk stall can cost a lone node one without | Restored, bug 83. Relaying such a block is known issue 96. |
| | Tiny lying sets give 59 to 120 ms | Known issue 272 |
| | Honest sets of four data fragments or fewer wait up to 2.4 s | Mostly restored, by bugs 82 and 86. Known issues 82 (2:2 with parity last is at the edge of 50 ms), 242 and 96 are the rest. |
| B6, M1 | A slow disk passes 50 ms | No design: an event must be durable first. But [it now takes two syncs](#what-is-weaker-than-in-050). |
| | Repair time comes on top | Allowed. §9 counts from the send that gives a set "k authentic positions". |
| M8 | Relaying a block without parity takes 54 ms to 1 s beside liars | Known issue 96 |
| | A full block in another's slot delays both | Allowed. Two full blocks at once are not "within full load's packet rate" (§5). |
| B7, M2, M7 | Near the least memory, liars force out a late set | Restored, bugs 270 and 271 |
| | Above 7/8 of the pool, slots are refused fragments | Allowed. §5 forbids that only "while a quarter of the limit is free". Bug 87 ended the refusals there. |
| | The host's sets are spared | Allowed. §7: "Ok means done". |
| | Short of rows, slots expire | Allowed. §4: "unless memory or the log forces that". The window's own expire only if over a third of its leaders lie. |
| | Socket buffers are outside the limit | Allowed. §9: "Memory is its peak resident size". |
| B8 | A crash gives `restart` in place of drops | Allowed. §4: "incomplete sets were lost unlisted". |
| | Past 32,768 openings, drops give no event | Restored for sets that the network opens, bug 23. For the others, each set's first drop is restored, bug 262. No design gives an event for each of its later ones. |
| B8, C1, C3, C4, C7 | Fragments are not compared after the window | Restored, bug 141 †, up to 2% of a core for each worker. Beyond that it is allowed: §3 reports "as soon as the node holds the evidence", and §5's window refuses those packets. |
| | 256 closed blocks with a child | Restored, in bug 68 |
| | 1,024 waiting first sets; a flood of sets loses conflicts | Restored, bug 68 |
| | 4,096 late conflicts | Restored, bug 261 |
| | A start compares only 16,384 slots | Restored, bug 60 |
| C8 | A node that saw fewer sets says `expired` | Known issue 97 |
| B9, E5, E8 | After a change of log, old conflicts repeat, and a `gap` names slots already had | They now have `maybe_had` (bugs 28 and 37), which is allowed. §4: "any other event that may be a repeat says so too". Bug 28 shows that no bounded cursor can be exact. |
| | `gap_if_too_old` hides trimmed conflicts | No design: the log no longer has them, and the consumer asked to go on. History now gives a peer's proof with the block (bug 60). |
| B9, D1 | A drive that ignores flushes loses events | No design: the node can't tell it from one that obeys. |
| S5 | An old log may hold an unsigned late block | Restored, bug 7 † |
| G1, G6 | A gap stops at 32 seen slots in a row | Known issue 34 |
| | A timer starts again at each subscribe | Restored, bug 40 † |
| | After downtime, a gap may wait as long as the downtime | Allowed. It waits only until a second leader signs, and §4 says that such a "`gap` waits for a second leader". |
| G2 | A fast clock and two leaders cause a gap over coming slots | Restored while any honest packet comes. The rest is known issue 20, whose record shows that no design can end it. |
| | A tiny log causes a gap over a running slot | Restored, bug 36 † |
| G4, P14 | Holes beyond the newest 65,536 are not fetched | Restored, bug 21. Past about 160,000 holes the older ones take turns, so G4's time does not hold for them. |
| | Filling stops at half of the log | Allowed. §7: "What would take over half of its own log is left to History". Since bugs 140 and 217 it goes on while consumers keep up. |
| G9 | A resumed block that nobody holds just stops | Restored, bug 35 †: a `drop` says so. |
| | A fill gives only a slot's first version | Allowed. §4's ranges give a slot once, and §7 leaves "another version" to fetch by id. |
| | A fill leaves a `late` when 64 wait | Restored, bug 250 |
| H1, H2, H3 | History asks eight peers | Restored, bugs 48, 210 and 332. |
| | Far parents are kept for 1,024 blocks | Restored, bug 260 |
| | The 5 s grow by 1 s for each 4 kB | No design (bug 55): a liar who trickles sends the same bytes at the same times as an honest holder at 64 kbit/s, whose block must come. |
| | A spare gets only what its primary holds | Allowed. §7: a spare "gets fragments and repair from there", and "only listed peers are served". |
| H4 | A node that has reached no peer since its start refuses History and fetch | Allowed. §7: it gives "only the answer 'catching up'", and one "that reaches no peer at all stays unready". |
| D6 | Commits and fetched blocks pass `log-limit` | Restored, bug 91 |
| | So does a long log just after a start | Restored, bug 285 |
| M10 | A flood that outruns the CPU costs blocks | Allowed beyond 500,000 forgeries a second. §5: "Past what its CPU or disk can take, the node turns new packets away". |
| M11, M12, M13 | With a silent host, two leaders move the tip ahead of the chain | Restored, bug 65, but for a liar's own turns next to the head. No design tells those from a chain that runs on, and §5 says that a silent host "costs no block". |
| | A clock that is 6.4 s slow or 60 s fast refuses live packets | Allowed. §5: "The tip follows the clock", and "no packet moves it". |
| P3 | If all uploads can't carry full load, duty follows upload alone | No design: the caps then add up to less than the duty. Bug 93 restored the case in which they suffice. |
| P4 | "At most once" lasts until a restart | Restored for a clean stop. A crash is known issue 97. |
| | The leader's node resends | Not an exception: P7 promises it, for sets that were lost. |
| P6 | A slow relay is slow for everyone | Known issue 96 |
| | A hostile relay delays a set by seconds | Restored for forged echoes and junk permits, bug 92. The rest is **still narrowed**, N7. |
| P10, P11 | One liar among four to six keeps a node unready by trickling | Restored below about 50 kbit/s, bug 61. Above that, no design tells it from the honest holder that must be waited for. |
| | A node is ready before a slowly served block comes | Restored, bug 65. If its leader and holders are under a third, it is allowed. §7: liars can't "keep it unready with blocks that only they offer". |
| | Or before a `parent_root` proof comes | Allowed. It is skipped only if the node lacks the parent, and §3 defines that conflict by a parent "which is complete here". |
| P12 | A node that is catching up serves nobody | Restored, bug 118 |
| P14 | Catching up delays live blocks by seconds | Closed as bug 89 |
| | It can fill a slow link | **Still narrowed**, N8 |
| V1 | No bound of 2 s on a move | Restored, bug 80 |
| | A NAT needs `advertise` | Allowed. §7: an address counts only "by `advertise`, or as the source of a greeting". |
| O2 | A start waits for an address, a port or disk room | No design: it can't listen without them. A slow start with them was bug 95. |
| O17 | "Behind" needs over a third of the members | Allowed. §7: liars under a third "can't make a node call itself behind". |
| A4 | Before Linux 6.9, programs outside a container can share one allowance | No design for stock clients, since that kernel does not tell the node which process calls. The Rust client names itself. |
| E13 | No shared memory is offered | Allowed. §4 only sets rules for memory "that the node shares". [It was built and taken out](grpc-or-plain-frames.md#shared-memory). |

## The contradictions

| | The stronger side said | Settled by | How |
| --- | --- | --- | --- |
| 1 | After 30 s down, a node is live within 30 s, and peers keep 50 ms | bug 89 | Its record says how. |
| 2 | 50 ms holds when a late set releases 20 MB | measuring | Three runs gave 29 to 41 ms, where 0.5.0 had 29 to 82. They were on another machine, so they don't show that a fix did it. |
| 3 | The node stays within `log-limit` | the code | Bug 91 |
| 4 | A gap never names a coming slot | the code, as far as any can | Bugs 20 and 36. Both pages name the one case that is left. |
| 5 | Each ancestor ends, and a gap names only slots of which you had nothing | the code, in part | A gap in doubt has `maybe_had` (bug 28). The ancestor under a long fork is known issue 34. |
| 6 | Events come once | the code | A `conflict` that may be a repeat has `maybe_had` (bug 37), as §4 asks. |
| 7 | No consumer saw a discarded tail | the code | Receipts, bug 13 † |
| 8 | A message may have 4 MiB | the manual | `LARGEST_MESSAGE_BYTES` is 4 MiB, and the pages and the proto file say so. |
| 9 | Submitted fragments are not dropped for other traffic | the code | Bug 241 |
| 10 | A live start gives open slots from index 0 | the manual | A slot whose first sets are trimmed before they are read ends as `lost`. §4 lets no consumer hold the log back. |
| 11 | A spare never takes over by itself | the code and the manual | §7 says that of a running spare. One that is restarted with the member's key only stands in, and gives way again (bug 73). |
| 12 | The data folder needs no backup | the manual | The log needs none. A spare that has taken over needs the member's key in its config to outlast the folder. |
| 13 | A sync of 1 s costs no block while a quarter of the memory is free | the code | Bugs 83 and 87 |

## What is weaker than in 0.5.0

From `git diff e6f4b27 -- docs README.md`, and the costs in the bugs' records. None of these has a row in the README. "Old" means that 0.5.0 behaved so too, and only the manual is new.

| Promise | What the manual or a record now says | Cause | Harm |
| --- | --- | --- | --- |
| G4, G7 | A trim or a change of log can take a `late` before it is read, and nothing names the slot again. No `late` follows a `lost` slot that was trimmed. | Old | A consumer without a fill must ask History for the block. It has had the slot's ending. |
| E8 | A consumer that moves to a node with a slow clock can miss a `restart`, `drop` or `overload` of that node's earlier runs. | Old. Bug 37 shows that no design can end it. | A report is missing. |
| M9 | A slot that the root holds open can gain 0.6 MB a minute, and so pass 200 MB after over 20 minutes. Its `drop` and `conflict` events can be 0.4 s late. | What is left of bug 90, and its cost | Disk space, time |
| M1 | Each commit takes two syncs. With flushes of 25 ms, delivery's median went from 50–60 ms to 69–101. By arithmetic, full load needs flushes of under 35 ms, and not 70. | Bug 13 | Time |
| M7 | After a sync of 1 s beside a liar's tiny sets, honest blocks have a p99 of 2 to 6 s. Only the record says so, and the wait was not traced. | Bug 83. Before, blocks were lost. | Time |
| H4 | A cut-off node's History stops at the first empty slot, and no longer reads on through its own log. | Bug 46. Before, it passed over its peers' blocks. | The caller must ask again after each such slot. |
| H3, H7 | A paused peer holds a call for 22 s, one that lists a block and stalls for 80 s, and any peer in an overloaded cluster for 120 s. Among 2,500 members a skipped slot takes 40 s. | Bug 48 | Time |
| A2 | A node that has logged 5/8 of its log while catching up lets consumers subscribe, though §7 says that it refuses them. | Bug 57. Before, they got `too_old`. | Now known issue 3805 |
| A4 | A fetch or history that is not read for 3 s ends with `busy` when another process needs its place. | Bug 130 | A retry |
| P14 | Filling past half of the log can give `too_old` to a consumer that is away meanwhile. | Bug 140 | It needs History. |
| U3, V4 | A spare gets fragments only once its primary can reach its TCP port. Until then its blocks come by repair. | Bug 121 | About 0.6 s, and an upgrade step |
| D3 | A damaged head in the last commit refuses the start. So do a damaged checkpoint in the newest segment, and an unreadable block where the next commit would begin. | Bug 13, before which delivered events were discarded. The other two are old. | The operator must reset the log. |
| O5 | The node refuses to start under a low `ulimit -f`. | Bug 104. Before, it was killed later. | None |
| A11 | `add_schedule` lets the oldest epochs go past 8 MiB. | Old. Bug 131 raised it from 65,536 slots. | Old slots become `unscheduled`. |

## The exceptions of 0.7.0

A model compared the manual and the records of 0.7.0 with the contract. Here a † means that the case was tried on real processes for this page. All else is from reading.

| | What the documents allowed | Now |
| --- | --- | --- |
| 1 | An RPC that leads, and early signers who are most of the leaders heard, cause a `gap` over coming slots | **Still narrowed.** It is known issue 20 with an RPC in place of the clock. |
| 2 | An observer or a spare says `not_found` after a sample of members, or misses what a slow observer holds | Restored, bugs 3802 † and 3303 †. What only that slow observer's own upstream holds, off the way to the members, can still be missed. |
| | Their History lists only their upstreams' logs | Allowed. §7 speaks of "any peer that can be reached", and they can call no other. An ancestor is looked up by id. |
| 3 | Beside RPCs that lag far, live slots are refused for 6.4 s | Known issue 3803 † |
| 4 | A node that has not caught up serves subscribers at 5/8 of its log | Known issue 3805 †. Known issue 994 has the subscriber that is half a log behind. |
| 5 | A node is ready without the blocks of slots whose leaders it never knew | Allowed. §4 owes no block whose "slot is unscheduled". |
| 6 | A clean stop in a stall drops a set that came as data alone | Restored, bug 3111 |
| 7 | `late` comes for a peer's block that a trim has cut | Restored, bug 3114 |
| 8 | The last member is cut off until its settings change, and a spare needs a second entrypoint | No design, by the records of bugs 2105 and 2110 |
| 9 | The oldest epoch is dropped even if the host's root is in it | **Still narrowed**, by bug 2206. It takes a root that is about 25 epochs old. |
| 10 | A remote consumer that reads nothing for 60 s is hung up on | Restored, bug 3046 |
| 11 | History gives one conflict for a slot | Allowed. §7 promises History only blocks. |
| 12 | A tip that 6c29d806 took from an RPC still rules once `rpc` is dropped | **Still narrowed.** It is the rest of bug 2209, and a step of the upgrade. |
| 13 | Two observers with one key keep taking each other's place | No loss †. A folder and its copy each gave all of 75 blocks, and stayed ready. Blocks took up to 1 s, against 0.01 s with a key for each. §7 speaks of a second node with one key only for members. |
| 14 | Bug 930 is back for 6 s after a restart. A wrong schedule suspends honest tickets. One early signer holds the window 2,048 slots wide | **Still narrowed**, by bugs 3022, 2113 and 3020 |
| 15 | `Follow` passes over a damaged block | Restored, bug 3801 † |
| 16 | A slot that floods the log can lose further conflicts | Did not show †. With a second version of each of 2,000 sets, a subscriber got 2,000 conflicts (`conflict_in_every_set.py`). That run did not overload the log, so the manual keeps its caution. |
| | `Follow` gives one conflict of a kind, and not each set's first | **Still narrowed** †, on purpose. The follower got one. Each is an entry of its list, so two slots of 16,384 sets would reach §11's limit and end every call. |
| 17 | A `block` is not durable if a remote reader's call fetched it, or if it would trim a spared place | The second is known issue 3044. The first is **still narrowed**. |
| 18 | A reader's `early` is ignored when it is alone. Early ranges stop after 1.4 s of a stall | **Still narrowed.** Both cost only time. |
| 19 | A delivered commit is discarded if its witness is damaged too | **Still narrowed.** It takes two faults. |
| 20 | Under 400 ms, a capped member's duty passes its upload | **Still narrowed.** §7's cap and §13's common tree contradict each other there. |
| 21 | Forged notes make a move take 10 s. Older kernels need root for 2,500 tickets. Anyone on the path can get a ticket suspended | **Still narrowed.** They cost time or priority. |
| 22 | A batch of over 4 MiB ends its slot's entries with no word | Fixed as [bug 3804](bugs/3804-a-huge-batch-ends-its-slots-entries.md) |
| | The default of `serve-rate` rose, and `--chain` has a peer list 64 slots | **Still narrowed.** Neither changes an answer. |
