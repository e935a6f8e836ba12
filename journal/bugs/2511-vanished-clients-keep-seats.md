# 2511: clients that vanish while blocks come keep their seats

Status: fixed

Found by a model testing followers and remote clients.

**How it showed.** A NAT forgot 22 streams of entries. After 100 s the node kept them all, and a new client from that address got `busy`.

**Cause.** The node set only TCP keep-alive, which Linux does not run while bytes are unacknowledged. It resends those for 15 minutes.

**Fix.** Each remote connection has a `TCP_USER_TIMEOUT` of 60 s, the time that keep-alive took.

**Cost.** Linux applies that limit to a closed receive window too. A remote client that reads nothing at all for a minute, with its buffers full, is hung up on and must call again. The Rust client's subscriptions and the examples do so by themselves. HTTP/2 pings from the node would end such a client as well, and also a slow one whose pong waits behind its backlog.

**Tests.** `a_connection_ends_if_its_client_vanishes_while_bytes_are_sent`, and `vanished_clients_keep_seats.py`.
