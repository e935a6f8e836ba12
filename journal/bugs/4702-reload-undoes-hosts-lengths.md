# 4702: any reload undoes a host's `set_slot_timing`

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** An embedding host set 200 ms from a coming slot on, and the operator reloaded with no file changed. The tip went on at 400 ms, and 47 of 80 blocks were lost.

**Cause.** The host, a reload and an upstream all wrote one field, and the last writer won. So an upstream's next answer undid the host's lengths too.

**Fix.** The node notes who gives the lengths: the host, or else the settings, or else an upstream. Once it is the host, a reload names a changed `slot-ms` for a restart, unless that agrees with the host.

**Cost.** After that call, the operator can't change the lengths by a reload.

**Tests.** `a_reload_keeps_the_hosts_lengths_and_names_a_setting_that_they_overrule`, and `reload_undoes_hosts_slot_timing.py`.
