# 8208: a closed UDP port is not reported while the node leads

Status: fixed

Found by a model that ran a chain from the manual.

**How it shows.** With its UDP port closed, a member gets its blocks by repair. Seven of ten runs of `status` said `closed_firewall`, and three said `receiving`.

**Cause.** `status` sees that all packets of its second came by repair. The host's own fragments count as packets too, and the status had no count of them to subtract. In a second that lies within the node's turn, nothing comes by repair at all.

**Fix.** The status counts `submitted_fragments`. During a turn, `status` looks at how the last slot of another leader came.

`keelway slot` also said of a skipped slot only that it might have been skipped or missed. It now names the next block's link that passes over it.

**Tests.** `a_closed_port_is_named_while_the_node_leads` and `closed_port_while_leading.py`, in which three of six runs of `status` had missed the port.
