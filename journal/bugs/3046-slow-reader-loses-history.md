# 3046: a remote History fails if its reader pauses for over a minute

Status: fixed

Found by a model testing the clients. It came with the fix of [bug 2511](2511-vanished-clients-keep-seats.md), which accepted the cost because subscriptions call again. A History does not.

**How it showed.** The reader of `keelway history --api` waited 75 s. The command then failed after about 300 of 900 blocks.

**Cause.** Linux applies `TCP_USER_TIMEOUT` to a closed receive window too, though the client's machine answers each probe.

**Fix.** The node no longer sets that option. It reads each remote connection's `TCP_INFO` every 5 s, and hangs up once nothing has been acknowledged for 60 s and three resends or probes have had no answer. The time alone would not do, since Linux probes a closed window as rarely as every two minutes.

**Not chosen.** Letting `history` resume would have helped no other client. A stopped process can't answer an HTTP/2 ping.

**Cost.** One system call for each remote connection every 5 s. A vanished client's seat is free after 60 to 65 s. If it had long stopped reading before it vanished, three probes take up to six minutes. A live client that never reads keeps its seat, as in 6c29d806.

**Tests.** `a_client_that_reads_nothing_is_kept_until_it_vanishes`, and `slow_reader_loses_history.py`. `vanished_clients_keep_seats.py` still passes. `a_connection_ends_if_its_client_vanishes_while_bytes_are_sent` now waits for the node's verdict in place of the kernel's error, within the same limits.
