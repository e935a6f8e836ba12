# 2601: `status` and `doctor` miss five ways in which a start fails

Status: fixed

Found by a model testing the commands.

**How it showed.** `status` said "safe to restart", `doctor` passed, and the start then failed: on a port of `api-listen` or `entries-listen` that was taken, a group without a route, an observer's damaged key, or shorter slots that an upstream had announced and for which `memory-limit` was too small.

**Cause.** The checks knew only the ports and files of 0.6.0.

**Fix.** One list of TCP ports serves all checks. `Settings::check_needs` calls the start's own steps for groups, the observer's key and its plan of memory. `doctor` and a reload call it, and so does an observer whenever it stores new slot lengths.

**Not done.** A dry run of the whole start, since most of it opens the log and the ports that the running node holds.

**Cost.** `doctor` and a reload join each group for a moment.

**Tests.** `doctor_fails_a_remote_port_that_is_taken_or_named_twice`, `doctor_fails_an_observers_damaged_key`, `a_restart_is_not_called_safe_once_the_upstreams_slots_need_more_memory`, and `failed_start_unforeseen.py` in its five ways.
