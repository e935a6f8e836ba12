# 105: `KeelwayUdpClosed` never fires

Status: open

Found by a model testing the relay and moves.

**Trigger.** The UDP port is closed, with scrapes each second or beside `status --watch`.

**How it showed.** The alert never fires.

**Cause, by reading.** `irate` is 0 in the node's own turn, which resets the alert's minute (monitoring/alerts.yml). The test packet of `status` counts as a packet (node/src/worker_thread.rs).

**Proposed fix.** Use `rate` over three minutes, and count only authentic fragments. Nobody has tried it yet.

**Test.** `udp_closed_never_alerts.py`, `watch_hides_udp_alert.py`, in testing/known-issues/scripts. CI runs them and expects them to fail.
