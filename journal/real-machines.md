# What real machines showed

docs/internals/fleet.md has the [latest runs](#version-040), and its text at 27597a1 has the method and all figures of the older ones. For version 0.1.0 the order was a rehearsal with 200 nodes on 20 machines, 2,500 nodes on 2-core
machines, the peak test, and 2,500 nodes again on 3-core machines.

| Version 0.1.0, 2,500 nodes on 230 machines, 60 kB blocks, stakes within a factor of four, no hostile members | 2 cores | 3 cores |
| --- | --- | --- |
| Honest blocks, with no violation | 3,352,500 of 3,352,500 | 3,325,000 of 3,325,000 |
| Lies reported | 344,250 of 344,250 | 342,000 of 342,000 |
| Worst catch-up, after faults of up to 43 s | 14.4 s | 5.3 s |
| Nodes within 50 ms at p99 in the calm, and the worst | 1,630, 94 ms | 2,431, 84 ms |
| Leader's last send until all have a block, median | 213 ms | 190 ms |

## A leader with a slow clock lost its blocks without a word

The rehearsal failed: 0 violations, but 712 incomplete blocks. They were the same four slots on every node, all led from the machine
whose clock was 30 s slow. Its own slot was 75 ahead of its tip, so the owners counted each fragment as `too_new`, and
`SubmitFragments` returned success. The leader believed that it had published.

Nothing on one machine could show this. There, all nodes share a clock. The simulator does jump clocks, but its leaders bypass the API,
and it owes a storm's block only if some node has it. One test even asserted the silent success.

| Option | Why, or why not |
| --- | --- |
| Let a submitted fragment move the tip | The host has `SetTip` for that. One wrong slot number would move the whole window. |
| Relay it without logging it | Repair falls back on the leader's node, which would not have the block. |
| **Refuse the call, and name the slot and the window** | Chosen, in 7197b09. |

The slot is still skipped, but the leader is told. Both fleet runs had slow clocks on leaders, and no block that was accepted got lost.

## The link's limit is not a bit rate

The guess was that 11 nodes on a machine cost the same in any cluster, since each gets one copy of the stream. So the fleet began at
120 kB blocks, half of what the rehearsal had carried well. The packet rate was as predicted, 9,900 a second against 9,400, but machines
were 92% busy against 54%, and the median node's p99 was 102 ms against 19. A node's own CPU rose only from 0.035 to 0.046 cores. The rest
was outside the nodes, in the tunnels. The likely cause is that a relay's burst goes to 200 machines instead of 18, so nothing is batched; that was not
profiled. The run was stopped after a minute, and restarted at 60 kB with half the hostile rate.

The guess for the peak was wrong the other way. A 2-core machine had given out near 45,000 packets a second, but 8 cores sent 137,000.

## Latency followed the machine

On 2 cores, 870 of 2,500 nodes missed 50 ms in the calm. The misses came by machine: mostly all 11 of its nodes, or none. No packet was
dropped at a socket, and a node sent a repair request about once in two minutes. The median node's disk sync alone had a p99 of 22 ms.

That suggested the machines, and the second run tested it: the same plan and faults on 3 cores, with a slightly newer build.
The median p99 halved, from 45 to 23 ms, and the misses fell from 870 nodes to 69. The guess had been that there would be none.
Those 69 were on seven machines, which had 13 to 28% of their time stolen, against a median of 5%. Their nodes' disk syncs alone had a p99 of
31 to 64 ms. A node can't deliver before its sync, so the target stays missed there. Nothing in the node was changed for it.

Not tried: a machine for each node, and moving the checkers' own syncs off the disk that is being timed.

## Smaller things

- **Small blocks make nodes poll.** Two sets in a slot are 200 ms apart, and a slot counts as stalled after 150 ms. On one node, 119 of 273
  polls came from that. All polling costs under 5 kB/s, and larger blocks don't pause so long, so it was left alone.
- **Smaller blocks were not faster.** With 200 nodes, the median p99 was 19 ms at 120 kB and 31 ms at 60 kB. Machines and commits
  differed between the two runs, so the cause is open.
- **A full disk did nothing in the rehearsal.** No node stalled in 30 s. Probably the log had room in files that it had already made. For the
  fleet, the log limit was raised so that the log never wrapped, and the filler took each freed byte. Then all 66 nodes stalled, and went on by themselves.
- **Healing a partition disturbs both sides.** The larger side has to fetch what the cut-off leaders made, and to serve the rest.
  On 2 cores the median p99 was 36 ms during the cut, and 188 ms in the 20 s after it.
- **The cut was the feared fault,** since a third of the relays vanish, and a block from the first second has only 30 s left in the
  window when the link returns. Every such block reached every node, the last within 8 s.
- **A frozen node reads stale packets first.** Its socket keeps their receive times, so it reports latencies of 30 s as it wakes. A few sets were 6 s late just
  after it counted as caught up.
- **`gap` does not always mean that the node was away.** In the peak test, nodes that never stopped logged `gap` events: 20 over the five nodes. That fits
  the four skipped slots that had left the window, each of which a later block named as its parent.

## Added to the simulator

It had every fault but one: a machine replaced at a new address, with each peer reloading its list at its own time. That is now
`Fault::Replace`. 600 seeds passed with it, with 320 reloads among them.

## Rehearsing version 0.3.0

50 nodes, 3 of them hostile, ran on 20 one-core machines in three sites, with 2% loss, 120 kB blocks, every lie and scaled floods. The faults were those of the
large run. The code had passed the outside scenarios, and all but one of 6,000 simulated seeds. The first rehearsal, on 7361253, failed in three ways.

| What happened | Cause | Second rehearsal, on a4d26e3 |
| --- | --- | --- |
| 50 s after a 90 s cut healed, 10 of the cut site's 13 nodes still lacked all 130 blocks of the other side, and said nothing | They hung up on recalled peers before those could answer | Those ten had every block in 4 to 8 s |
| Nodes on the large side abandoned up to 14 blocks each as `expired` during the cut | They held a few fragments of a block that was whole only on the other side. A node that had heard nothing of it fetched it later | None; such a slot now waits for its leader |
| After 90 s off, 9 nodes took 11 to 33 s to catch up, against a target of 30 | Four lossy TCP connections | 15 to 45 s, on machines with 10 to 13% of their time stolen, against 7 to 9% before. **Not shown to be fixed** |

On one machine, an 80 s partition with 2% loss had lost no block. It has no round-trip time, and the chain ran on after the heal. In the rehearsal the heal came
after the last slot by accident, since the faults were scheduled late. The second one kept that. Most of the few fragments came from the hostile senders, which know the seed and so replay
blocks from across a cut. The first such block, though, was in flight when the cut began, so this can happen with no attacker.

The second rehearsal had all 30,859 blocks on all nodes. Two nodes failed to report a `parent_root` conflict, in a slot that they had fetched from outside the window just before its parent.

Latency again followed the machine. In the second rehearsal's 40 calm seconds, 19 of 45 nodes missed 50 ms. The worst ten were on machines that were 73% busy with 14 to 25% stolen, and their
syncs alone had a p99 of 35 to 53 ms. A node took under 0.1 cores, so 120 kB blocks are too large for these machines because of their tunnels.

On five 8-core machines, 14 MB blocks kept up and 20 MB blocks did not. At 12 MB, eight power cuts, four of them of a node with two thirds of the stake, lost nothing, and nodes caught up within 2.8 s.
The undisturbed node's p99 was 5 ms. **Slow seconds with no fault in force came again:** from second 96 on, the worst p99 was mostly 20 to 37 ms, after 5 to 15. This time each machine's stolen time was recorded. On the machine with the worst p99 it
rose from 3 to 7% to 15 to 17% in the same stretch, and the other four had 0.1% or less. That suggests the cause of the nine slow seconds above, but can't prove it.

The peak run proper, on 7764dcb, had under 0.2% stolen and no such stretch: apart from the first second and the restarts, no second's worst p99 passed 20 ms.

Spread in the second rehearsal was 92 and 238 ms at p50 and p99, where the model gives 51 and 121. The model's CPUs never queue, while the machine with 30% of the stake was 73% busy with 25% stolen.
That is the likely cause; it was not tested.

**The run on 1,000 machines was not made.** The rehearsal was not clean, and the core was still changing. A run on 200 machines was planned in its place, but that many could not be started.
Open for such a run: one hop sends from every machine to every other, which 20 machines don't test, and a fetch by id tries 8 peers at a time for 20 s, which may not find a version that two of 2,500 hold.

## Version 0.4.0

docs/internals/fleet.md has the final runs: the peak at 8defb9c, and 2,500 nodes at 824855f. Its text at 8374647 has the runs of 0.3.0. The aim was 1,000 machines and a few dozen for the peak.
Of 150 small machines that were asked for, 117 came up, and then no more could be had. Of 26 large ones, 16 came up.

### The rehearsal

2,500 nodes ran on 61 four-core machines with 60 kB blocks, at 2d61720, through the same faults. It had no wrong byte or repeat, and failed in three ways.

| What happened | Cause | Afterwards |
| --- | --- | --- |
| 4,397 lies were not reported, in slots from the first 30 s of the 90 s cut | A slot that had ended took a late block, but no late proof. A partition of six nodes on one machine had shown the same, and the fix was not yet in this build | All 88,722 were reported |
| The 41 nodes of the replaced machine lacked 200 blocks each at the end. They held 200 sockets each and took all the CPU, for three minutes | Every peer that heard of a move from a third party probed the mover, checked it again, and was greeted back twice. With the mover's own greeting, that is up to six handshakes for each of 2,500 peers. Repair shares that thread, and made 385 requests in 113 s | Two handshakes, and the list's fingerprint is made once (8defb9c). The replaced nodes had every block, but on a machine with twice the cores and half the nodes, so the fix is not shown alone |
| The nodes with the slow clock lacked 466 blocks each | The script that was to set the clock right after 25 s timed itself by that clock, and so waited 5 minutes more | A fault of the rig. It now uses the time since boot |

Only real machines showed the second. It needs thousands of peers that each pay for a real handshake, and the simulator has no greeter, so it is not in the simulator, and no test counts the handshakes.
The simulator does have the lone holder, the slow link and the late proof.

Late blocks also came at only three a second to each node, because each took a round trip of 200 ms and they came one at a time. Small ones now come four at a time.

### Catching up after a site was cut off: missed

The target was 10 s. The rehearsal took 33 s for 9 MB a node, and the final run 24 s for 4 MB. 0.3.0 had taken 30 s for 11 MB on other machines, so no gain is shown.
From the fifth second on, the machines had under 10% idle time, and a fifth of their time was stolen. The nodes' own CPU hardly rose (1.5 to 1.8 of four cores in the rehearsal); the rest was outside
them, probably in the tunnels. Both sides fetch, so 15 GB crossed 61 machines. On these machines the target can't be judged. `bench/far.py` measures one far node alone.

The last 4 s were late blocks, which started in earnest only once the ranges were done. Why they wait was not traced.

### Large stakes and polls in the calm

Both versions ran in turn on the same machines, with 60 kB blocks.

| | 61 machines, 0.3.0 | 2d61720 | 117 machines, 0.3.0 | 824855f |
| --- | --- | --- | --- | --- |
| Median p99 of the 10 largest stakes, and of the smallest 1,475, ms | 64, 55 | 78, 63 | 186, 213 | 244, 188 |
| Worst p99, ms | 213 | 164 | 1,245 | 3,277 |
| Time stolen from the median machine | 0.7% | 0.7% | 16% | 8% |
| Repair traffic into a node, kB/s | 7.6 | 4.8 | 11.4 | 7.1 |
| The thread for peers and consumers, % of a core | 1.03 | 0.80 | 1.20 | 0.62 |
| The worker, % of a core | 1.22 | 1.66 | 1.00 | 1.22 |

The large stakes' 400 to 500 ms did not come back, on either version. The ten worst nodes were on a few machines with much stolen time, whatever their stake. The suspect was the
[handshakes and polls of stalled slots](catching-up-from-afar.md#polls-on-light-nodes), half of which go to large stakes, but that is unproved. The thread that makes and answers
polls takes a half to three quarters of its former CPU. The worker takes a fifth more, so a light node as a whole saves about 7%. The build of 2d61720 had no link-time optimisation, which slows its worker.

### The peak, beside 0.3.0

0.3.0 ran next on the same 16 machines, with the same draw of cuts. Both had every block and no violation.

| | 8defb9c | 0.3.0 |
| --- | --- | --- |
| Delivery p99 of each node, ms | 7.0 to 13.6 | 3.8 to 11.5 |
| The same for the median node | 11.3 | 6.1 |
| Worst p99.9, ms | 35 | 152 |
| Until all have a block, median, ms | 26 | 31 |
| Catching up, median and worst, s | 2.6, 8.6 | 2.9, 4.0 |
| Cores of the median node | 0.86 | 0.75 |
| Stolen from the median machine | 0.4% | 0.16% |

**The new version's p99 was worse on 15 of the 16 nodes,** with the same p50, and a p99 until durable of only 4.5 ms against 3.7. So the delay is after the sync. The guess is the new pace:
when a relay dies, a slot stalls for longer than its packets count as recent, and what it then releases gets a burst of 3 MB where the tip's slots had 24. That was not tested, and it is one run of each.
