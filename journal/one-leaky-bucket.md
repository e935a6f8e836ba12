# One leaky bucket

Eight places each kept their own time at which work is paid off: the core's pace, the slot's and the node's tries for a shape, the saved signature checks, a peer's requests, handshakes, the relay's duty and the uplink.
They are now `LeakyBucket`, with the same rates and bursts. Attacks `5008` and `5008.5132.5171` gave the same 333 and 58 ms before and after.

`governor` is the usual library, and was passed over without a trial. It decides before the work, in whole cells of one quota. Most of ours are charged afterwards, go into debt, and allow different bursts to different callers of one bucket.

The saved checks are earned by packets as well as by time, so their bucket drains by a clock that each packet moves on by 1 µs. The API's quota is no bucket: it counts what is held, and nothing drains it.
