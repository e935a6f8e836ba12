# A record of clients, checked before the release of 0.8.0

The last changes before the release touched readiness, repair beside hostile seats, near relays and load shedding. A model that wrote none of them ran real nodes under faults, recorded what clients sent and got, and checked the record against the [guarantees](../docs/guarantees.md).
It used the checkers of [the last such check](record-check-at-peak.md) with new seeds, and wrote two more.

**No client got a wrong byte, a repeat, a splice or a false accusation.** It filed one older bug, [10460](bugs/10460-ready-with-a-fast-clock.md): a node with a fast clock stays ready, and leads slots before their time.

The machine was very busy, and the load was light. So these runs judge answers, and their times are no benchmark.

## The promises, and the runs

"Final" is commit d344cdb1. "Earlier" is the builds of the half hour before it.

| Promises | Cluster and faults | Earlier | Final |
| --- | --- | --- | --- |
| Signed bytes, once and in order. Events outlast a crash. Ok means done. Conflicts are reported. Fetch and History are true. Memory and log keep their limits | `record_check.py`: four members, a spare and two observers. Kills, pauses, wipes, old disks, moves, failovers, partitions and dead RPCs. One final run had members of 0.7.0 | 4 runs, 640,694 checks | 3 runs, 483,287 checks |
| The same, with cursors that change nodes, small logs and forks | The older checker, with about 30 clients | 2 runs, 647,114 checks | 2 runs, 616,147 checks |
| No starter is ready while over a third of the members are silent. Each gets ready afterwards. The last takeover is the member | `record_takeovers.py`: two to five members with a spare each, and a peer list | 10 runs, 95 starts | 3 runs, 36 starts |
| The same without a list, while half of the stake runs no node | `record_takeovers.py list=0` | 6 runs, 95 starts | 3 runs, 27 starts |
| Hostile seats cost honest ones no block. A cursor resumes on any node | `record_seats.py`: five members, 16 seats at 50 ms. Four seats make 40 conflicts and 40 unfinished slots a second | 3 runs, 23,662 blocks | 2 runs, 25,761 blocks |
| Each block that a member keeps reaches every log, with near relays and no held parity | `record_seats.py`: 70 members, 3 ms and 2% loss on each hop, and eight nodes in each fault | 1 run, 90 blocks | 1 run, 94 blocks |
| A flooded node says `overload`, and its peers repair what it lost | `keelway testnet`: four members on one or two cores, in pulses of a flood, with kills, pauses and wipes | 136 of 136 blocks | 136 of 136 blocks, though 5.5 million packets were lost or turned away |
| Leading never signs two blocks for one slot | A leader is killed in `Produce`, finds junk in its unfinished state files, and is then offered other bytes with no note of signed slots | 40 kills, 30 refusals, no conflict | 40 kills, 33 refusals, no conflict |

In the other kills of the last row, the second block was accepted, and was the only one that a peer saw. The change to one back-off was only read. Each wait came out as before.

## The checkers see the old bugs

| Bug | Build | Result |
| --- | --- | --- |
| [10160](bugs/10160-ready-on-the-word-of-a-replaced-primary.md) | ac700273 | A starter was ready behind a partition in 2 seeds of 3 |
| [10323](bugs/10323-no-list-counts-no-silent-member.md) | just before its fix | Two starters were ready behind a partition in 1 seed of 2 |
| Catching up beside hostile seats | before those fixes | A wiped node took 41 s to be ready. A killed one was not ready after 60 s |

With the fixes, a node that returned beside hostile seats took 0.8 to 5.4 s at raised priority on an earlier build, and up to 32 s at normal priority. On the final build it took 1.7 to 16 s.
So catching up there is still slow for a node that is short of CPU.

## Complaints that were the checkers' own

- The older checker wants entries in order, and complained of one slot in each of two runs. Both slots fell in a fault of their leader. The manual lets entries [go on past a lost set](../docs/solana.md#when-shreds-are-lost). It also complained once of a live follower's lowest slot, as it did last time.
- A member of two can't get ready while its only peer is down. The script no longer moves one then.
- A first node that is its own entrypoint was killed just after the start and moved, and never joined again. It seems to have stored no records yet, and the manual says that it then needs a current address. The script now waits before its first move.
- On the final build, a wiped node gave a new subscriber a `gap` in place of 3,926 blocks. The first of them were older than its window, and the count fits that. The check now allows a gap there, and the same seed then passed.
- The first runs with seats gave blocks false parents, and wanted a block's hash from a command that had resumed in its middle.

A standalone node on one busy core lost 5 of 13 blocks in a flood, and said `overload`. That is bug 9700. The run ended before their gaps were due.

## Not shown

- Full or peak load, power cuts, and real round trips.
- That a ready node's own log holds the window. The checks fetch the blocks, and a fetch may ask peers. Only the check behind a partition judges readiness by itself.
- How much the near relays carried. The leaders chose 6,059 substitutes in the final run, but on a busy machine many round trips were over 25 ms.
- A chain that passes the stored schedule while the RPCs are down (10321). The outages here were shorter.
