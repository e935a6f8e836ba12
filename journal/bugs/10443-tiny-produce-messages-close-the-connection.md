# 10443: a burst of tiny `Produce` messages closes the connection

Status: open

Found by a model that read the `h2` crate's source.

**How it showed.** grpc-js sent 20,000 messages to a paused node on its Unix socket. With 1 to 12 bytes of data in each, all 7 calls ended with `Bandwidth exhausted`. With 16 to 200 bytes, none of 4 did, and over TCP none of 11. The script sends them with the call's start, and then 20 bytes show it too. grpcio joins messages into large frames, and did not show it.

**Cause.** `h2` 0.4.21 charges each unread DATA frame what it lacks of 256 bytes, to a budget of half the connection's window. That is 64 KiB on the socket, and one read of 8 KiB can hold 480 such frames. At a call's start, two reads can come before the first frame is taken. By reasoning, frames of up to about 170 bytes can do the same once a stalled call has filled its buffer of 256 KiB.

**Who meets it.** The project's clients keep at most about 136 batches unsigned, and call again after a lost connection. A host that sends one transaction in each message has larger frames.

**Ways to fix it.** hyper 1.13 does not pass on `data_frame_budget`. A wider window makes every connection cost more memory, and shorter reads slow large requests.
