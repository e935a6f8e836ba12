# Fuzzing past the signature

Random bytes never pass a signature check, so a plain fuzzer would test only the parser. The other choice was a switch that
turns verification off, which would then exist in the product. Instead the `core` and `proof` targets hold the leader's key: the
input describes sets, lies included, and the target signs them. Slots, indices and shapes are drawn from a few values, so that
sets often collide. The price is speed, about 700 runs a second.

Checksums hide the log reader and the cursor parser in the same way. `log` damages a real log, and `cursor` seals its input with
a good checksum.

Each target ran for over 24 CPU-minutes at 59e4115, with debug assertions and no sanitizer, from a one-minute corpus. None failed.

| Target | Runs |
| --- | --- |
| `fragment` | 169 million |
| `core` | 1.0 million |
| `log` | 4.5 million |
| `proof` | 7.3 million |
| `cursor` | 15 million |
| `peer_message` | 310 million |

`core` checks that what is reported is true, not that all that is true is reported. An earlier one-minute run passed on code that
could miss a conflict within one batch.
