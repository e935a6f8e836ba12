# 10432: two fixes that `status` prints mislead

Status: fixed

Found by a model that knew only the manual, and diagnosed faults that a script had planted at random.

**A spare whose primary has died** had three findings that said to fail over. One said `set-identity --force` and two did not, and the flag was not needed. Now none names it. `set-identity` itself asks for it if the spare never caught up.

**A firewall that drops outgoing UDP** gave `duty: 100% of relayed datagrams did not leave`. The fix named routes and a full uplink. It now names the firewall too.

**Tests.** `a_spare_is_not_told_to_force_a_failover` and `duty_that_is_lost_late_or_over_the_upload_is_named`.
