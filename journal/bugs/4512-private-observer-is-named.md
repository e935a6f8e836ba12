# 4512: a node with `observer-keys` names an observer that has stopped

Status: fixed

Found by a model testing the fix of [bug 4503](4503-moves-that-an-observer-never-follows.md).

**How it showed.** Two observers with `observer-keys` fed each other, and one was stopped. Within about 1 s, the other gave its address to a third.

**Cause.** Since that fix, an observer names its upstreams as contacts. It left out one that it feeds only while that one held a place.

**Fix.** A node with `observer-keys` also leaves out each upstream whose key is in that list, or is not known.

**Cost.** Such a node can't be found through those upstreams after it moves.

**Tests.** `private_observer_is_named.py`.
