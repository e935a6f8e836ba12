# 4511: an observer stays with a cut-off spare while an unready member has the blocks

Status: fixed

Found by a model testing the fix of [bug 4502](4502-observer-stays-with-replaced-primary.md).

**How it showed.** An observer had followed a failover. The spare was then cut off, and the named node took the key back with a full disk. The observer got no block in 89 s.

**Cause.** Since that fix, an observer left an unready node only for a ready one.

**Fix.** If no fragment has come to its unready node for 10 s, it also leaves for an unready one to which fragments do come. Each welcome says so already.

**Not chosen.** To go back to the named address in any case, as before, would leave a spare that delivers for a primary that is cut off.

**Cost.** None in traffic, since the search ran before too.

**Tests.** `stays_with_dead_stand_in.py`.
