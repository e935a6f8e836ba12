# 10120: relays that send only to the leader delay a far leader's first blocks

Status: open

**Trigger.** One proposer is at full load in a cluster of over 64 members, and a third of the stake sends fragments to the leader alone. The leader is far from most witnesses.

**How it shows.** Some sets reach too few members, and come by repair. In the model the excess was 35; 505 ms at p50; p99, against 29; 143 with the tree and lanes on the same seed.
On two more seeds about as many blocks needed repair either way, and the median was 8 and 22 ms higher. A few of 76,000 blocks took over 4 s, as they did before.
The next leader's excess was 36 to 85 ms at p99, against 5 or 6.

**Cause.** Not traced. A far leader's witnesses take 100 to 250 ms to judge its first sets, and until then it can't tell these relays from honest ones.
They can hold much more of its near relays than of the tree's. Giving untried relays only trials did not help.

```sh
keelway-model third-echoes --validators FILE --round-trips FILE    # and with --tree-only
```
