# 507: on a chain of short slots, `status` calls a restart safe shortly before the node leads

Status: fixed

**Found by** a model trying other projects' public bug reports on 0.6.0.

**How it showed.** With slots of 200 ms, `status` said "in 140 s; safe to restart" 70 s before the node's slot.

## Cause

The node's monitor, `status`, `doctor`, `slot`, three alerts and two panels of the dashboard turned slots into time at 400 ms.

## Fix

The status carries each change of the slot length, with the pace of the host's tip for the present. The verdict on a restart, the metrics and the command all work their times out from that one table, so a turn that lies beyond a change is dated rightly too.
A node of 0.6.0 sends no table, which reads as 400 ms. `doctor` and `slot` have no running node to ask, and go by the config.

The alerts and the dashboard use new metrics in seconds. Multiplying a count of slots by the pace would be wrong across a change. The alerts keep their old limits for a node of 0.6.0, which would otherwise lose its page for a schedule that ends.

## Tests

These failed with the length held at 400 ms: `the_margins_around_a_turn_are_times_at_any_slot_length`, `limits_and_spans_are_times_at_any_slot_length`, `the_status_has_the_slot_length_and_its_changes` and `a_slot_is_dated_by_the_configs_slot_lengths`.
The alert test "the rules about slots go by their pace" failed on the old rules. The script `short_slots_and_restart` passes.

## What is left

A node measures the pace within about 2 s of its host's first tip, and goes by `slot-ms` until then. Two panels of the dashboard show nothing for a node of 0.6.0.
