# Records and observers at scale

## The question

Do records, tickets, lanes and observers hold with 2,500 members and 5,000 observers on 200 ms slots, across real delays, a power cut and a partition? And can 2,500 members of 0.6.0 be upgraded while they run?

One machine can't say. A node with 30 kB blocks every 200 ms takes 0.03 cores and 27 MiB, so 7,500 need 225 cores and 200 GiB before their checkers and the network.
Joining is worse, since each member meets every other: 400 members already swamp 10 cores, and 2,500 have 39 times as many pairs.

[Earlier runs](real-machines.md) spent more on the tunnels than on the nodes. So the upgrade gets about 300 cores, and shows what the whole cluster needs. The guess is 900.

Two smaller questions need one quiet machine, since even 0.6.0 lost half its blocks on the shared one: are 1,000 light nodes worse off than on 0.6.0, and what do the changes to joining gain?

## The answer

They hold: no run had a wrong byte, and the last had every block. The times miss the model's, by most while thousands catch up. [The fleet of 0.7.0](fleet-of-0.7.0.md) has the setup and the figures.

| Run | Cores | Build, by its last change here | Verdict | Core-hours |
| --- | --- | --- | --- | --- |
| The upgrade, and then 2,500 members joining by records | 38 × 8 | 40ddaada | both passed | 42 |
| 7,500 nodes | 110 × 8 | 7e63ae9b | failed; see [torn sets](#torn-sets) | 143 |
| 1,000 light nodes, and 500 joining at once | 32 | 633b9cc9 | [worse than 0.6.0](#light-nodes-missed) | 7 |
| 7,500 nodes, with the same plan | 110 × 8 | d6323421 | passed | 146 |

## Joining at once

The first trial on one machine never became ready ([bug 940](bugs/940-joining-at-once-collapses.md)). A member that answered no note in 1.5 s was greeted over TLS, 64 at a time for each batch of new records, and greeted back.
Handshakes then took the time that the notes needed. Every fallback assumed that silence means loss or a flood, and none that the peer was busy.

| Change, above 128 members | What was seen next, on about 10 busy cores |
| --- | --- |
| None | 500 members held 34,000 connections, and a quarter of their CPU went to accepting handshakes |
| A first question waits 20 s in all, silent members are greeted four at a time, a new zone sends no notes, and placements are paced | 12,000 connections. A quarter of the CPU went to new routes |
| A first address that a greeting proves waits for the next placement too | Still no end: 400 members asked 1.1 million questions, and by the 50th second made 2,400 calls a second |
| Notes are read 32 between yields, and not one, at any size | Under 20 calls a second by then, and questions died down |

The last seems to matter most. One note a turn had given notes the same share of the thread as each of dozens of handshakes. The machine's load varied twofold between these trials, so they don't give each change's own gain.
On 32 quiet cores, 500 members that start together were not ready in 30 s in any of three runs before, and were ready in 14.2 to 15.2 s after. On real machines the members' starts were spread over 30 or 60 s; 2,500 in the same second was not tried.

## Records that keep changing

- **The file.** Any new record rewrote the whole file of about 1 MB, once a second. One change of zone a second, somewhere among 2,500, kept 66 idle nodes writing 68 MB/s. It is now written every 25 s at that size.
- **Zones.** In the calm, nodes found the four true zones. But a busy machine answers probes late, and the first large run ended with 86 zones, the largest of which had half of Europe.
  A node now leaves its landmark only after three misses over a minute, and remembers it across a restart. The second run had four zones through the power cut, and 26 at the end, with 92% of Europe in one. So overload of over a minute still splits a zone, which costs only the lanes' gain.
- **A false warning.** `status` blamed 35 peers for other stakes, since they had been met while the list was growing. Each would have stayed until the next meeting, about an hour later.

Not done: each placement still rebuilds all tickets and routes, which was 20 to 29% of a node's CPU while records spread. A restart makes new records, so after the power cut members that it had not hit took 0.08 cores for a minute, against 0.05.

## Torn sets

The first large run had 130 violations and 32 missing blocks. The power cut had torn slot 1512 on 64 observers, and each logged that the set was whole again, within 25 s of its start.
On 32 the consumer came to the set first, and got two events with the number 0. That is how the manual's `abandoned` as `lost` and then `late` look, but only the simulator had ever told the checker of torn sets.
So it refused both events, and the one after each, two of which stood where a `conflict` was due. It did not record their kinds and never fetched the block, so this reading rests on the numbers and the nodes' logs.

The checker now allows `lost` for a slot within 2 s of a power cut, and still owes the node that block. The second run tore only one set, which came back before its consumer did, so only a unit test has used the new rule.

## Times

| Time to quorum in the model: p50; p99, ms | Calm | A third withholds | The largest site fails |
| --- | --- | --- | --- |
| 10 Gbit/s for each machine | 60; 132 | 92; 167 | 116; 243 |
| 1 Gbit/s | 63; 143 | 109; 249 | 148; 210 |

That is `keelway-model --validators FILE --round-trips FILE --block-bytes 30kB --slot-ms 200 --blocks 200 --machines 110`, with the run's stakes and sites. Its leaders have four slots in a row, and the testnet's have one, so each real block met the withholders as news.

The second large run was slower than the first before the power cut: 110 against 91 ms in the calm, and 279 against 171 beside withholders. Its nodes took a tenth more CPU. Machines and build both differed, so the cause is open.
Why the quorum stayed slow for 25 s after the withholding is open too.

## Light nodes: missed

`keelway testnet --nodes 1000 --seconds 20` on a tmpfs, three runs of each in turn. This version had 70 s to spread its records first. Every run had every block.

| | 0.6.0 | 633b9cc9 |
| --- | --- | --- |
| Cores of the median node | 0.018, 0.021, 0.019 | 0.030, 0.028, 0.029 |
| Busy cores, of 32 | 19, 22, 21 | 31, 30, 30 |
| Private memory of a node, MiB | 4.1 to 4.4 | 9.6 |
| Delivery p99 of the worst node, s | 0.25, 0.34, 0.37 | 8.1, 2.3, 1.8 |

An earlier pair, with 25 s for both, had 0.022 and 0.026 cores, and 1.8 and 0.56 s. This is [bug 941](bugs/941-light-nodes-cost-more.md).

## The testnet's withholders

Its hostile nodes answer no probe, so leaders take them for dead, and they have no records. `--faults withhold` therefore runs real nodes, and drops their large datagrams with a firewall rule.
