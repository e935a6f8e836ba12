# 10140: near relays that share the leader's link fill it

Status: fixed

**Trigger.** In a cluster of over 64 members, several are behind one link that is slower than their listed uploads together, and one of them leads while that link is busy.
No release has it.

**How it shows.** Among 2,500 members with ten on each machine, 16 of 50 blocks of 120 kB had a median excess over 300 ms, and up to 1.4 s. Before near relays, none had.
With sixteen seats, 2 of 400 blocks took over 4 s to reach half of the members. No block was lost. [The journal](../where-the-time-goes-2500.md#the-second-table-with-near-relays) has the runs.

**Cause.** A leader takes relays that answer its probes within 8 ms. Those behind its own link always do, and the slower that link is, the fewer others do. Each of their fragments is 2,499 sends over the link that the first hop needs.
That reading rests on these figures, since the rings themselves were not recorded:

| Blocks of 120 kB | Relays of the last set on the leader's machine | Packets a second that its link dropped, at the median |
| --- | --- | --- |
| Before near relays | 1.3 | 1,600 |
| With them, the quick blocks | 2.9 | 11,000 |
| With them, the slow blocks | 5.1 | 53,000 |

The leaders of the slow blocks also had more of their time stolen: 41% against 13. Every member listed the default upload of 10 Gbit/s, and its machine carried about 150 Mbit/s.

**The first fix.** A leader names no near relay at its own IP address. That was not run again on many machines.
These runs had 70 real nodes on one machine. Ten of them were behind one link of 90 Mbit/s, and led in turn, with 25 blocks of 120 kB. The times are those of the other 60.

| The ten members | p50; p99 in ms | Of 1,500, not there 4 s after the last slot | Packets that the link dropped |
| --- | --- | --- | --- |
| At one address, with 0.7.0 | 89; 135 | 0 | 0 |
| At one address, before the fix | 1,702; 5,978 | 595 | 663,000 |
| At one address, with it | 33; 40, and 31; 39 | 0 | 0 |
| At ten addresses, with it | 2,072; 4,022 | 489 | 555,000 |
| The same, each listing a tenth of the link | 233; 278 | 0 | 0 |

**The second fix.** Nor does it name a member that has ever answered a probe within about 2 ms, which covers a rack with one uplink. [The journal](../all-parity.md#near-relays-behind-the-leaders-link) has the runs.
Members that are further away and still share the link must list their share of it.

**Tests.** `no_member_at_the_leaders_own_address_is_a_near_relay` and `no_member_in_the_leaders_own_site_is_a_near_relay_even_once_it_answers_late`.

```sh
bench/fleet/machine.py run ... -- --start-over 8 --seconds 10 --slot-ms 200 --block-bytes 120kB --noise 0.001 --lies
```
