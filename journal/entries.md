# Entries for ShredStream's clients

**Problem.** Programs that want transactions early are written against Jito's ShredStream proxy. None could read from a node.

**Check.** The proxy's own example client (`deshred.rs` at b96e369, built outside this repository) read the testnet capture of slot 356797362 from a node that got it by UDP: 15 messages, 2,357 entries and 2,293 transactions.

| Option | Verdict |
| --- | --- |
| A follower for each client | Not built. A slow client would catch up from the log, but each would hold its own unfinished batches, which a leader can make 4 MiB long in every slot of the window. |
| One follower, and a ring of whole messages | Not built. Each stalled client would keep a different 4 MiB message alive. |
| One follower, and a ring of 32 KiB pieces | Built first. A client that fell behind was nearly always cut inside a message, so it got a decoding error and not the node's reason. The test of a stalled client showed that. |
| The same with pieces of 256 KiB, and the ring bounded by bytes | Chosen. The capture's batches have 63 kB on average, so a stream ends between messages. It raised the port's memory from 60 to 76 MiB. |

A slot stops at its first `block` or `abandoned`, because the message can't say that what follows is another version.
