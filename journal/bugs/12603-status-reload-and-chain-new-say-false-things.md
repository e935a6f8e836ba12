# 12603: `status`, `reload` and `chain new` say false things

Status: fixed

Found by models testing a chain of one's own, and nodes in the field.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `status` failed with `closed firewall` on a member that only leads | It looked for its test packet in the time of the last datagram, which ignores short ones | It goes by the count of malformed packets, as it did elsewhere |
| A member that had missed a change of `proposers` was told to set its clock | Only the clock and two settings were known as causes | The node [compares itself with its peers](../members-compare-their-chains.md), and names the setting |
| `reload` said that `memory-limit` had changed, which no config named | It compared derived values | It says "the default of memory-limit" |
| `chain new --upload` did nothing | The peer list's default won over the config | The figure goes into the list |
| `chain new --metrics` gave all members on loopback one port | Every config was a copy | They get consecutive ports. The other ports and the socket are refused there |

The advice to see a finding `rpc` that is not there had been fixed already.

**Tests.** `a_member_that_only_leads_has_no_closed_firewall_if_the_test_packet_arrives`, `a_member_whose_settings_most_others_contradict_is_unready_and_keeps_them`, and two in `crates/keelway/tests/commands.rs`.

**What is left.** `status` still picks its advice for an unready node by the cause's text, though for the new causes it shares a constant with the node.
