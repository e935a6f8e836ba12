# 3008: a client with one remote node never redials a dead connection

Status: fixed

Found by a model testing the operator's tools and the clients.

**How it showed.** A proxy lost its way to the node, or a firewall forgot the flow. The client got no block in 75 s, though new connections worked.

**Cause.** A lone node's silence was only reported. TCP keep-alive ends at a proxy, and does not run while bytes are unacknowledged.

**Fix.** Every remote connection, also one for history or a fetch, is pinged after 5 s of quiet, and ends if 20 s more bring no answer. A subscription then calls again.

We first meant to redial on each silence. But a node that is slow to find an old cursor is silent too, and each new call would begin its search again. A ping tells the two apart.

**Cost.** A single call to a remote node that is paused for over 25 s now fails, with a temporary error. Subscriptions read the clock once more for each read of the socket.

**Tests.** `a_lone_node_is_kept_while_it_answers_pings_and_called_again_once_it_does_not`, `a_fetch_waits_for_a_slow_node_and_fails_on_a_dead_connection`, and `lone_client_never_redials.py`.
