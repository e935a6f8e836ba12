# Comb tables in place of window tables

## The problem

Against Firedancer the core stood at 8.0x on forgeries (target 10) and 3.8x at full load (target 5). The
signature benchmark said 0.9 µs a check, but inside `keelway bench core` the sums from tables took 1.6 µs a
forgery, and 2.5 µs at full load. The 40 MiB of tables were also paid for in page faults, in building (25 ms a
run) and in checks made before a key had one (21 ms at full load, 66 ms on forgeries alone).

All figures are from a 32-core Zen 5 VM at a load of 30 to 100, with no cycle counter. One binary ran the
full-load capture in 275 ms or in 395, probably by whether the core's other thread was busy. So options were
compared by running the binaries at once on one core, 4 to 8 fresh states each, and taking user CPU time.
Three such trials mostly agree within 4%. They leave out page faults.

## The choice

A signed comb (3d40e22) spends 7 doublings a check to make a key's table 48 KiB, not 222. The base point shares
the doublings, so one table of 240 KiB replaces a small one and one of 4.1 MiB. The additions stay at 57.
With 8 columns a tooth is one bit of each byte, so one multiplication gathers a digit.

A signed comb can only make odd scalars. S gets the group order added. That would be wrong for k under a key of
mixed order, so an even k costs one more addition.

Smaller tables removed two rules (the large base table, and 64 checks before the first table). The second had
made a flood from a fresh state wait for about 10,000 checks. A table now takes 4 checks within a second (cfa1657).

| CPU time, against the window tables | Three trials |
| --- | --- |
| Forged | 0.70, 0.64, 0.74 |
| Full load | 0.82, 0.78, 0.80 |
| Full load, stamps stretched so that batches hold about 32 packets | 0.78, 0.79, 0.78 |
| Full load on AVX2 | 0.89 (one trial) |

These include the 3% of the first row of the next table. The price is the lone check, which gains nothing from
spreading doublings over lanes. An honest one on AVX2 went from 12.9 to 15.3 µs. On IFMA the difference was within the noise.

## Other options

CPU time against 3d40e22. The later rows include the first. Those not kept are a few lines each and have no commit.

| Option | Honest | Forged | Full load | Kept |
| --- | --- | --- | --- | --- |
| Lists sized once, one step less in a set's growth, a table after 4 checks and not 8 | 0.96 to 1.00 | 0.91 to 0.97 | 0.97 to 0.98 | yes |
| Five combs of 7 and 6 teeth: 21 KiB a key, 8 more additions | 0.96 to 0.99 | 0.94 to 0.97 | 0.95 to 1.00 | no |
| Separate sums for the low and high halves of a product, for shorter chains | 0.96 to 0.99 | 0.98 to 1.09 | 0.99 to 1.01 | no |

Fat LTO with one codegen unit, against the first row: 0.97 honest, 1.05 to 1.08 forged, 1.00 at full load, and a
build of five minutes. Not kept.

Prefetching 2, 4, 8, 20 and 40 steps ahead could not be told apart from 8 up. The sums took from 0.9 to 2.8
times as long as SHA-256 with what else the machine was doing, and never under 1.6 with 2 or 4. It stays at 20.

## Wrong guess

8 MiB was meant to stay in the last cache. It does when checks run back to back. At full load on a busy
host, about half of the sums' samples were still on the prefetches and loads that open a step. Tables of 3.5 MiB did not help either.

## Next

Honest traffic meets its target of 2x and misses the aim of 2.5x. Of 165 ms for 3,072 sets:

| Part | ms |
| --- | --- |
| SHA-256 of leaves and trees | 59 |
| Proof nodes, one at a time | 14 |
| First touch of the capture's headers, and parsing | 17 |
| Signatures | 13 |
| GF(2^8) | 12 |
| Copying | 10 |
| Picking rounds | 9 |

Fetching the next batch's headers during this one would close much of the gap, but only for a capture in memory,
so it was not built. Proof nodes in lanes were tried before ([set-cost.md](set-cost.md)).
