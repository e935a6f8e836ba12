# After overloaded links and a power loss

## The question

Does a cluster with a machine for each member get every block back, and how soon, after its links were overloaded and a site has then lost power?

[The last runs](a-machine-for-each-member.md) had power cuts and partitions, but their links always had room. They also came before readiness rested on evidence, and before transfers kept a share of a peer's rate.
One machine can't say: a kill there keeps the page cache, and all members share one disk and one kernel's queues.

Nine machines in three sites are the fewest that show it. The lost site is then a third of the members, and each of its members has partners near and far, of which the near ones are starting too.

## The rig

Nine machines with four cores each, three to a site. Round trips are 92, 147 and 225 ms, each hop between sites loses 2%, and the MTU is 1,500. The machines differ in speed by up to a factor of two.

```sh
keelway testnet plan --hosts HOST... --nodes 9 --stakes equal --upload 200Mbit --seconds 150 --settle 60 --noise 0.001 --lies \
    --slot-ms 50 --proposers 16 --shapes small --block-bytes 150kB
```

Each member relays about 52 Mbit/s. From about second 30, every link is held to 20 Mbit/s for 30 s, and the members are not told. A second after that ends, one site loses power for 30 s. So its members come back to thousands of slots that they hold in part, and that are just leaving the window.

**The limit.** A restarted member lacks about 100 MB, which is 4 s of its link.

## The first two runs

Both had the packed polls and the transfers' share. Times count from the restart.

| Run | The six that kept power | Ready, each of the three | Every block, each of the three |
| --- | --- | --- | --- |
| 1 | every block, about 12 s after the links were free | 9 s, 14 s and 24 s | 28 s, 99 s, and **never**: 1,751 were lacking after 120 s |
| 2 | not judged | within 20 s for two, and **68 s** | ended early, for a profile |

No run had a wrong byte, a silent hole or a false gap. The senders of run 1 fell behind while the links were full, so its report says `VOID`.

**Why the last were last.** They computed. The slow member took 20 to 140 late blocks a second on up to 2.4 cores, with an idle link. Two thirds of its samples were in the search of the log's catalog, which decoded whole segments again for each block. That is [bug 13940](bugs/13940-late-blocks-decode-whole-segments.md).

**Wrong guess.** A rig with twelve members on one machine had just shown a site catching up in 14 to 19 s. It had a power cut but no overload before it, so its members had few old slots in part.

## After that fix

Each is one run, on new machines.

| Run | Ready, each of the three | Every block, each of the three | Verdict |
| --- | --- | --- | --- |
| 3, as run 1 | 10 s, 11 s and 18 s | 24 s, 28 s and 58 s | all 398,853 deliveries came, 50,813 of them as `late` |
| 4, with four hostile seats | 32 s, 37 s and 69 s | 64 s, 68 s and **never**: 3,553 were lacking after 115 s | no wrong byte |

In run 4 the slowest member also took 20 s to open its log. Two fifths of its samples, which is all of the ledger's thread, were in `limit_open_slots`: it holds thousands of slots in part, and each new one walked them all. That is [bug 13802](bugs/13802-open-slots-counted-at-each-new-one.md), whose fix was not run on these machines.
The report counts 155 of that member's lacking blocks as silent holes. It was still fetching when the run ended.

**A lead, not traced.** One hostile seat signs two versions in each round, and the testnet sends each to two members, once. Nobody reported 617 of those 3,000 lies, all from the overload or the outage. In none of them did both versions come in time, so the full links had probably dropped one.
But 21 lies were reported by some members and not by others. In 19 those others had lost power. One lie was known to a single member, and one to all but one. Those proofs may have been made after their slots had left the window, where no poll names them.

## The answer

With honest proposers, yes: every block is back 24 to 58 s after the restart, against a limit of 4. Members that kept their power had every block about 12 s after the links were free. Beside four hostile seats it takes over a minute, and one member of three had not finished.
The four runs took 11 core-hours.
