# 11031: a TCP reset counts as a member's answer

Status: fixed

A model reading the code found it, and another showed it.

**How it showed.** Two of five members started behind a firewall that sends resets. They were ready in 0.3 s without any of 12 blocks. It is also enough that three members have moved.

**Cause.** A closed port was taken to show that the member runs nowhere.

**Fix.** Only a list counts. A closed port at the address of a node that took over no longer sends the starter to the replaced one, either. So two of four members can't start by themselves any more. See [the rule and its cost](../evidence.md).

**Tests.** `peers_that_refuse_connections_are_silent`, and `a_closed_port_at_the_node_that_took_over_does_not_let_the_replaced_one_speak_for_it`.
