# 511: a node that nobody sends fragments is told to check its network

Status: fixed

**Found by** a model using 0.6.0 as an operator would.

**How it showed.** A fifth spare was told to open its firewall. A member with no stake in force was told to check for UDP loss.

## Cause

`status` took it for granted that every node is sent fragments.

## Fix

- The node reports whether its member has a stake at the tip. If not, `no_stake` replaces the findings that repair would raise.
- A primary names the spares that it does not feed, in `too_many_spares`.
- A spare whose test packet arrives says `not_fed`, and points to its primary's `status` before the port. That also covers a spare that its primary can't call back.
- The alert `KeelwayUdpClosed` points to `status`, and no longer to the firewall.

## Not taken

- Feeding every spare. Each takes 2 Gbit/s at full load, so sixteen would leave no upload for relay duty.
- Refusing a fifth key in `spares`. Configs of 0.6.0 have them, not all named spares run, and a demoted primary follows without being named.
- Telling the spare in the greeting. A node of 0.6.0 refuses a greeting with further bytes.

## Tests

`a_member_without_stake_is_told_that_and_not_to_check_its_network` and `a_spare_that_is_not_fed_is_named_on_both_nodes` failed before the fix.
`a_fifth_spare_is_named_as_unfed_until_another_leaves` and `a_member_lacks_stake_only_outside_its_lines_slots` check the new fields on nodes. The script `fifth_spare_unfed` passes.

## Cost

A spare behind a firewall that is outside its machine now fails with `not_fed`, where it failed with `closed_firewall`.
