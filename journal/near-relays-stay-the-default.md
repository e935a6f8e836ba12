# Near relays stay the default

## The question

[Near relays](near-relays.md) brought six bugs that the plain tree did not have. Can they be made as safe as the tree with lanes, or should that be the default again?

## The figures

These are the model's, on the real map with 2% loss unless a row says otherwise. Each cell is one seed: a block's excess at p50; p99; the most, in ms, and then the cost.

| Case | Tree and lanes | Near relays before | Near relays now |
| --- | --- | --- | --- |
| **16 seats, 3 MB a round, 600 members, no repair** | | | |
| Calm | 5.5; 19; 39, 4.74 | 5.4; 7.2; 168, 2.92 | not run again |
| 10% loss on every hop | 5.7; 41; 186, 5.87 | 5.5; 16; 198, 4.64 | not run again |
| 30% loss | 13; 159; 297, 6.96 | 19; 275; 243 blocks need repair, 6.14 | 9.4; 95; 269, 6.75 |
| A third hides and lies: p99 on four seeds | 109, 104, 93, 89 | 257 on the first | 141, 267 and 80 on the others |
| **One seat, 40 MB, 600 members** | | | |
| Calm | 10; 141; 215, 3.02 | 12; 143; 217, 2.85 | not run again |
| A third withholds | 12; 126; 277, 2.96 | 17; 126; 260, 2.88 | not run again |
| A third hides and lies, two seeds | 25; 443; 1,179 and 22; 105; 211 | 24; 495; 1,371 and 23; 108; 196 | not run again |
| The largest site fails | 20; 116; 194, 3.96 | 23; 164; 207, 3.90 | not run again |
| **One seat, 10 MB, 200 members** | | | |
| 20% loss | 4.9; 123; 228, 5.22 | 5.0; 125; 1,907, 4.95 | 4.9; 125; 227, 5.08 |
| 30% loss | 13; 146; 242, 5.45 | 18; 1,056; over 4,000, 5.01 | 11; 129; 229, 5.15 |
| One member in twenty loses 38% | 4.7; 585; 1,111, 3.10 | 4.6; 624; 1,705, 2.81 | not run again |
| **One seat, 500 kB at 200 ms, 102 members in three sites** | 12; 153; 156, 2.83 | 11; 16; 18, 2.77 | not run again |

```sh
keelway-model calm --nodes 600 --proposers 16 --slot-ms 50 --block-bytes 3MB --no-repair --blocks 32 --validators FILE --round-trips FILE    # and --tree-only
```

## The choice

Near relays stay. Heavy loss was the one case in which blocks took seconds where the tree took a quarter of one, and [10361](bugs/10361-heavy-loss-on-every-hop-needs-more-repair.md) is fixed.
With seats or small blocks they cut the calm p99 to between a tenth and two fifths, and with seats they save two fifths of the bytes. With one seat at full load they gain next to nothing, and cost next to nothing.

They are still not the tree's equal in two cases. Neither loses a block.

- **A third of the stake hides and lies, with seats.** The p99 is up to three times the tree's, at about a quarter of a second. With one seat the two are alike, so [10120](bugs/10120-relays-that-hide-from-a-far-leader.md) is mostly the tree's too. So is [10121](bugs/10121-heavy-loss-accuses-honest-relays.md): the tree sends more bytes in each such row.
  Not built: a second relay for each untried one. Monitors would then see the second copy, and a liar would pass for proven.
- **A member that loses 38% both ways,** among 70 real nodes on one machine ([10230](bugs/10230-a-lossy-member-falls-behind.md)).

| Its slowest block in 35 to 45 s, the worst of three such members | Seconds |
| --- | --- |
| 70 members, before | 2.8 |
| 70, with linear timeouts for thin TCP streams | 2.8, 3.8, 2.5 |
| 70, with no ring of under six members | 2.4 |
| **70, keeping up to twelve partners after one falls silent** | 1.4, 2.8, 2.6, 2.4 |
| 64 members, where nobody steers | 0.9 before, and 1.3 and 0.7 now |

At that loss about one set in forty lacks k positions, and its repair takes four messages over TCP, each of which may wait for a doubling timeout. Such a member loses about one connection a second.
Among 70 it repaired about twice as many sets as among 64, and why is not known: a sound member got 60 to 64 positions of each set in both.

Linear timeouts did nothing, since connections still backed off. Linux leaves them out in the first slow start, which a short connection under BBR probably never leaves.
The commit "Give each fragment two relays in heavy loss, and leave out forwarded parity on a full upload" has them, and "Try leaving out rings of under six members" the other trial.
