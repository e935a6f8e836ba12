# 2109: a wiped first node turns ready alone, with no cut

Status: fixed

Found by a model testing clusters without a peer list, at 6c29d806.

**Trigger.** No running member names the first node as its entrypoint, and it restarts without its disk.

**How it showed.** At the second or third try it said ready while it knew no member.

**Cause.** It waits 3 s for a call for records, and members called it only at random.

**Fix.** In each round of 2 s, a member also calls those that follow it in the order of keys, until one has joined, and at most eight. So every member is called by the nearest running one before it.

**What would not do.** To take a greeting or a poll for such a call. Those come at random too, and a poll does not name the caller's port.

**Tests.** `a_wiped_first_node_is_called_in_time_though_no_member_names_it` fails without the fix. The script is `first_node_not_called.py`.

**Cost.** One more TLS call from and to each member every 2 s, in a cluster without a list. If the eight members before a first node are all down, or the nearest running one lies, only chance calls it. A second entrypoint covers that.
