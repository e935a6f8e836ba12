# 501: a silent host costs blocks on a chain of short slots

Status: fixed

**Found by** a model that tested 0.6.0 on real processes.

**Trigger.** The chain's slots last 200 ms, and the host sets no tip for 40 s.

**How it showed.** A lone node lost 128 of 270 blocks as too new. A member fell behind and turned unready.

**Cause.** While the host is silent, the window reaches as far as the chain can have got. That was worked out from 400 ms a slot, and an eighth more.

**Fix.** The [slot length](../slot-length.md) is a setting. The node also measures the pace of the host's tip, and a silent host's window goes by the faster of the two. The file `host-pace` carries the pace over a restart.

**Tests.** `a_silent_host_costs_no_block_at_any_pace_and_early_leaders_move_nothing` and `a_silent_host_costs_no_block_of_a_faster_chain_even_across_a_restart` fail if the measured pace is ignored. The second also fails if the file is.
The script `silent_host_fast_slots.py` loses no block at 100 and 200 ms, whether or not the node is told the length.

**Limit.** A measurement takes 1.5 s of a moving tip, or four tips if they come slower. Before that, and if the chain speeds up by over an eighth during the silence, the node has only `slot-ms` to go by.
