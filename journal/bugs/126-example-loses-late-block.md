# 126: the Python example loses a block whose `late` was trimmed or wiped while it was down

Status: fixed

**Found by** a model testing the clients.

**How it showed.** History had nothing for a gap, since the holder was cut off. The example was killed, the block came, and the node trimmed its `late`. Nothing named the slot again.

**Cause.** The example asked History once, and the manual said that such blocks come by themselves.

**Fix.** It stores the slots that History names in a gap, in the transaction of the cursor, and asks for them again at each connection and every 20 s. The manual tells consumers to do so.
It does not ask again for slots that History passed over, as the Rust fill does.

**Test.** examples/python/check gives it a `lost` slot on a node that gets the block only later, and was seen to fail when the slot is not stored.

**Script.** python_example_loses_late_block passes with `how=trim` and `how=wipe`.

**Cost.** The example reads no events while it asks.
