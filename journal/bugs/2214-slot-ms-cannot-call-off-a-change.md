# 2214: `slot-ms` can't call off a host's change of length

Status: fixed

Found by a model testing epochs and the RPC.

**How it showed.** `slot_ms_setting_loses.py`. The host had announced 100 ms from slot 6,000, and the operator set `[400, "400@6000"]`. The clock's tip ran at 100 ms, and after 80 s every block was refused.

**Cause.** A change that keeps the length was dropped before the sources were ranked.

**Fix.** `SlotTiming` remembers such changes, and they overrule an epoch's like any other.

**Tests.** `a_setting_that_keeps_the_length_calls_off_an_epochs_change`, and the script.
