# 2512: one late set ends a client of entries that has kept up

Status: fixed

Found by a model testing followers and remote clients.

**How it showed.** The first set of a 30 MB block came last. A client with 300 Mbit/s got 139 of its 500 batches, and then `busy`.

**Cause.** The late set freed the whole block at once, and the ring that all clients read holds 16 MiB.

| Not built | Why |
| --- | --- |
| Pace the ring by the quickest client | A client on loopback would still end the one with 300 Mbit/s, and a lone slow client would delay a newcomer |
| Pace it by the slowest | Anyone who can reach the port could delay everyone |
| A larger ring | It takes more of `memory-limit`, and repair can free several blocks at once |

**Fix.** When the ring lets go of a piece's bytes, it keeps where they are in the log. A client that is behind reads them from there by itself, 256 KiB at a time, and nobody waits for it.
The places count toward the same 16 MiB. They are kept for 64 slots and 32,768 pieces, so a client that is really too slow still ends with `busy`. Slots measure that, since a burst of old blocks does not advance them.

**Cost.** A client that is behind costs reads of the log, in the queue of remote readers. A slow one learns of it later, and gets older entries until then. The ring has up to 6 MiB less for bytes.

**Tests.** `a_block_that_a_late_set_frees_reaches_each_client_of_entries_at_its_own_pace`, those of `ring.rs`, and `entries_late_set_ends_clients.py`. Since 0.8 a late set holds back only its own batch, so that script causes no burst any more, and checks only that a client on a slow link gets every batch. The first test guards this bug.
