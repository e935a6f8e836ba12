# 528: forgeries in pairs delay delivery more than on 0.5.0

Status: fixed

Found by a model that compared 0.6.0 with 0.5.0.

**Trigger.** Full load and 500,000 forgeries a second in pairs, on four 2.1 GHz cores with AVX2.

**How it showed.** The p99 of delivery was 67 and 88 ms. In turn, 0.5.0 gave 37 and 42.

**Runs.** Those cores were not at hand, so three of a quiet EPYC VM with AVX2 stood in for them, with six workers. These are the p99s of `groups:3 --siblings 2`, in three rounds in turn.

| Build | Three cores | Four cores |
| --- | --- | --- |
| 0.5.0 | 47; 38; 20 | 9.0; 11.3; 7.7 |
| 0.6.0 | lost 1 block of 7; lost 3; 23 | 18.9; 7.4; 14.3 |
| After [peak-load.md](../peak-load.md) | 32; 16; 25 | 16.9; 9.7; 9.7 |
| After [shards.md](../shards.md) | 30; 24; 31 | 11.5; 8.7; 8.7 |

**Cause.** It was not traced to one change. In the 22 runs that lost no block, the worst delay came in the flood's first second, when the forgeries spend the saved checks.
A node that is near its limit works that backlog off slowly, so a little more CPU for each packet shows as a much longer delay.

**Fix.** The work on peak load made packets cheaper again, and the node is level with 0.5.0.

**Test.** None in CI, since it is a matter of speed.
