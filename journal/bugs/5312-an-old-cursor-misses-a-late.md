# 5312: a cursor that began on 0.5.0 misses a `late`

Status: fixed

It came with a fix of [bug 4606](4606-a-move-gives-lates-from-before-a-live-start.md) (78a6df79). A model that tested that fix found it, and no release had it.

**How it showed.** A slot had expired before a live start on 0.5.0. After an upgrade and a move, its block was never announced. 5ace9086 also refused a fill's new cursor.

**Cause.** Such a cursor lists no slots as lacked at its start, which the fix took to mean that it lacked none.

**Fix.** That fix was taken out.

**Test.** `old_cursor_misses_late.py`.
