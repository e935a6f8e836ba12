# Limits on the API's clients

The bound on memory is superseded by [api-memory.md](api-memory.md).

**Problem.** A consumer that leaked 1,000 connections took the node's last descriptor, and the log's next segment stopped it. With more
files allowed, the connections passed the memory limit. tonic's server bounds streams for each connection, and nothing else.

**Choice.** The server runs hyper's HTTP/2 itself, around tonic's services, with one kind of quota for connections, calls and request bytes.
The options were reasoned about, and the figures below were measured.

- *Refuse the newcomer, or close the oldest idle connection?* Closing would break a validator's quiet connection for another program's leak.
  Refusing alone would shut out `keelway status`, and the Rust client's next call, just when they are needed. So one process gets at most 3/4.
  The metrics port does close its oldest, since no honest client stays there.
- *Wait for room, or refuse?* A request that waits holds its connection's flow-control window, and starves the admitted ones beside it. So it is refused.
  Room for a whole message is taken when its length has come, so some of several competing requests always finish.
- *A request that is too large* is read to its end before the answer, so the client sees `invalid` and not a broken stream.

One process held 32 stalled subscriptions and 64 more connections, and sent 2.6 MB on each of those at once:

| Receive window of a connection | Rise of the node's peak, MiB |
| --- | --- |
| 1 MiB, hyper's default | 52 |
| 128 KiB | 27 to 31, of which 11 for the connections and subscriptions |

The first guess was that the quota on request bytes bounds it all. But h2 reads a window's worth before any call can be refused.

## The host's own fragments

The owner checks signatures, but only counts failures, and by then earlier fragments of the request have been relayed. So the call checks them all
first, and the owner again. That hashes the host's blocks twice. Trusting the first check would give the owner a way in that skips its own.

## Where latency is measured

A liar's slot held a consumer up for over a second while the node's metrics showed nothing, since they ended at the log. Each batch now has a receipt, which is
tied to its encoded bytes and dropped when the connection has written them. A consumer counts only once it has caught up, or any backlog would look like latency.

The cause there was 16,384 conflict events without a proof. The log kept no empty blob in memory, so each cost a 32 KB read of the disk.
The index shows where the next record starts, and so that a blob is empty.
