# 10443: a burst of tiny `Produce` messages closes the connection

Status: fixed

Found by a model that read the `h2` crate's source.

**How it showed.** grpc-js sent 20,000 messages to a paused node on its Unix socket. With 1 to 12 bytes of data in each, all 7 calls ended with `Bandwidth exhausted`. With 16 to 200 bytes, none of 4 did, and over TCP none of 11. The script sends them with the call's start, and then 20 bytes show it too. grpcio joins messages into large frames, and did not show it.

**Cause.** `h2` 0.4.21 charges each unread DATA frame what it lacks of 256 bytes, to a budget of half the connection's window. That is 64 KiB on the socket, and one read of 8 KiB can hold 480 such frames. At a call's start, two reads can come before the first frame is taken. By reasoning, frames of up to about 170 bytes can do the same once a stalled call has filled its buffer of 256 KiB.

A model testing the clients then showed two more ways. A sync of 1.5 s did it with pieces of 100 bytes. And the Rust and TypeScript clients met it when they repeated a call of 2,047 tiny batches.

**Fix.** The socket's reader hands over about 32 small frames in one turn, and keeps the rest of a read for the next. Each such turn also tells the connection's `Produce` calls to take their frames, even if their copy is full. That extra counts against the client's memory. If there is none left, the connection still closes.

**Not chosen.** hyper 1.13 does not pass on `data_frame_budget`. A wider window makes every connection cost more memory, and shorter reads slow large requests.

**Tests.** `tiny_messages_may_come_in_a_burst_and_while_their_call_waits_for_the_disk` and `tiny_produce_messages.py`.
