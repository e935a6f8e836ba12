# 2209: a dropped RPC's last tip rules the node for good

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** `old_tip_outlives_its_source.py`. The operator took `rpc` out and went back to the clock. The node kept the RPC's last tip as a silent host's. If that tip had been wrong, no block came.

**Cause.** The log calls every tip the host's, and each start restored it.

**Fix.** A run that gets its tip from an RPC or an upstream leaves the empty file `told-tip`. A start that finds it, and has neither, logs that there is no tip. It deletes the file once that is durable.

**Tests.** `a_dropped_rpcs_tip_goes_with_it_but_a_hosts_tip_then_outlasts_a_restart`, and the script.

**What is left.** Earlier releases left no such file. To drop their RPC, start this version once with it, or call `SetTip` without a slot.

**Options not taken.** A field in the record needs a new log format. Guessing by the stored epochs' source would drop a host's tips for up to two epochs.
