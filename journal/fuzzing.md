# Fuzzing past the signature

Random bytes never pass a signature check, so a plain fuzzer would test only the parser. The other choice was a switch that
turns verification off, which would then exist in the product. Instead the `core` and `proof` targets hold the leader's key: the
input describes sets, lies included, and the target signs them. Slots, indices and shapes are drawn from a few values, so that
sets often collide. The price is speed, about 700 runs a second.

Checksums hide the log reader and the cursor parser in the same way. `log` damages a real log, and `cursor` seals its input with
a good checksum.

Each target ran for 24 CPU-minutes at 59e4115, 23 at 2147fc3 and 27 at ebe8961, with debug assertions and no sanitizer. The last went on from
the corpus of the one before. None failed.

| Target | Runs at ebe8961 |
| --- | --- |
| `fragment` | 240 million |
| `core` | 1.9 million |
| `log` | 3.4 million |
| `proof` | 12 million |
| `cursor` | 18 million |
| `peer_message` | 536 million |

`core` checks that what is reported is true, not that all that is true is reported. An earlier one-minute run passed on code that
could miss a conflict within one batch.

For 0.3.0, `core` also lets slots expire and checks that gaps are final, and `repair` gives a member's repair and its server whatever peers can say. Each of the seven targets ran for
150 s from an empty corpus, on a busy machine, and none failed: 262,000 runs of `core` and 244,000 of `repair`.

For 0.4.0, each target ran for 7 minutes from an empty corpus, on a busy machine and before the fixes for [rare seeds](rare-seeds.md). None failed: 204,000 runs of `core` and 162,000 of `repair`.

For 0.5.0, `core` also takes sets as images, with flipped bits, and holds any that passes the check against the signed fragments. `repair` has protocol 3's requests and answers, and checks that an older peer is sent none of them.
`peer_message` reads greetings and stored takeovers. `cursor` also starts from the log's own cursors, since a made-up one seldom has the log's mark.
Each target ran for 8 minutes from an empty corpus at 8faadc0, and 5 more at c028831, on a core of its own (`core` on two). None failed.

| Target | Runs at 8faadc0 |
| --- | --- |
| `fragment` | 44 million |
| `core` | 371,000 |
| `log` | 573,000 |
| `proof` | 1.7 million |
| `cursor` | 2.6 million |
| `repair` | 393,000 |
| `peer_message` | 41 million |
