# 105: `KeelwayUdpClosed` never fires at 1 s scrapes, or beside `status --watch`

Status: fixed

**Found by** a model testing the relay, and one following up leads.

**How it showed.** With UDP dropped, the alert stayed pending or inactive for minutes.

## Cause

`irate` is 0 whenever two scrapes fall into the node's own turn, which starts the alert's minute again. And `status` sends a test packet, which counted as traffic.

## Fix

The rule also holds while the last 20 s had repairs, and so does `KeelwayLagging`. A rate over 3 minutes was suggested, but it would page for a chain that halts just after a repair. A datagram of under 64 bytes no longer counts for the age of the last packet.

## Tests

`a_datagram_too_short_for_a_fragment_does_not_pass_for_traffic` and the new case in `monitoring/alerts.test.yml` failed before the fix.

Scripts that pass on real processes: `udp_closed_never_alerts` and `watch_hides_udp_alert`.

## Cost

None.
