# 4204: a stalled subscriber holds a follower up

Status: fixed

It came with a fix of [bug 3044](3044-ancestors-without-room-are-not-logged.md) (0efe4279). A model that tested that fix found it, and no release had it.

**How it showed.** Ancestors waited for room, and took 37 s in place of 0.5. No consumer may slow another.

**Fix.** That fix was taken out, so bug 3044 is open again.

**Test.** `ancestors_beside_subscriber.py how=stalled missed=44 behind=2`.
