# 5301: a `block` that is not logged looks like a durable one

Status: fixed

Found by the model that showed that [bug 3044](3044-ancestors-without-room-are-not-logged.md) has no fix.

**How it showed.** A follower got 12 ancestors that the node lacked after a kill. Nothing told them from the blocks that it kept.

**Cause.** The manual named the exceptions, but they depend on the node's log and its other consumers, which a follower can't see.

**Fix.** The `block` of each ancestor that does not come through the log has `unlogged` set, in the API and in `keelway follow`. The log may hold a marked block all the same.

**Cost.** `FollowEvent` has one more field, which older clients skip.

**Test.** `idle_subscriber_makes_blocks_undurable.py marks=1`.
