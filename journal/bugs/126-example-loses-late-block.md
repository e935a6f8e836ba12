# 126: the Python example loses a block whose `late` was trimmed or wiped while it was down

Status: fixed

**Found by** a model testing the clients.

**How it showed.** History had nothing for a gap, since the holder was cut off. The example was killed, the block came, and the node trimmed its `late`. Nothing named the slot again.

**Cause.** The example asked History once, and the manual said that such blocks come by themselves.

**Fix.** It stores the slots that History names in a gap, in the transaction of the cursor, and asks for them again at each connection and every 20 s. The manual tells consumers to do so.
It does not ask again for slots that History passed over, as the Rust fill does.

**Test.** examples/python/check gives it a `lost` slot on a node that gets the block only later, and was seen to fail when the slot is not stored.

**Script.** python_example_loses_late_block passes with `how=trim` and `how=wipe`.

**Cost.** The example reads no events while it fetches the slots of which History has news.

## What the fix broke

A model testing the fix gave the example 12 blocks that nobody has, and paused a peer. It fell 37 s behind, since it asked for each in the loop that reads events, and each call waited for that peer.
A thread now asks, and the loop fetches only the slots for which the answer has changed. A deadline on the calls would be simpler, but a long run of slots might then never be fetched.
examples/python/check gives it a History that hangs until the next batch is read, and failed before that.
