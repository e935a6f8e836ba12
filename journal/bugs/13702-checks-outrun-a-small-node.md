# 13702: a node that was short of CPU kept going back to checking a whole flood

Status: fixed

Found by a model testing the fix of bug 12302, which caused it. No release had it.

**Trigger.** A member on one busy core gets blocks without tickets, and 300,000 lone forgeries a second.

**How it showed.** Its sockets overflowed, and it lost 9 to 16 of 20 blocks where the build before lost none.

**Cause.** Below 400,000 packets a second, [pressure](../pressure.md) took 200 ms to begin. By then the backlog was in the sockets, which cost too much to catch up. Pressure also ended as soon as the node had caught up, so all began again.

**Fix.** A wait that checks have built up to 12 ms is pressure, and pressure lasts while the unverified queue overflows. A flood's stray packets for sending slots get one check in each overflow, not four or more.
On a crowded machine the node then lost 2, 4, 5 and 0 blocks, beside 3, 8, 0 and 0 for the build before 12302's fix. With only the last two changes it lost 3 and 17.

**Test.** `pressure_outlasts_its_backlog_while_the_queue_overflows` and `any_rate_is_pressure_once_checks_have_built_up_a_backlog`.
