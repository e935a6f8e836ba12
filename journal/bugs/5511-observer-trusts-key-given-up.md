# 5511: an observer trusts a key that its upstream has given up

Status: fixed

Found by a model testing the fix of [bug 5507](5507-observer-misses-rotation.md), which caused it. No release had it.

**How it showed.** An upstream rotated from key A to B and back, and its observer followed both times. Later a node with B and a copy of the upstream's signed changes of key answered at that address. The observer followed it, took its false leaders and emitted their blocks.

**Cause.** A's signature of B had no date and no end, and any caller could ask for it. We had thought it enough to count signatures only from the key that the observer last knew. But after a return that key is A again, so the old signature led to B once more.

**Fix.** The signed changes of key are gone. Only an upstream that has proved a trusted key on an open connection can name a further one.

**Not chosen.** An observer could remember the keys that it saw given up. That would not protect one that was away at the time, which is whom the signatures were for.

**Cost.** Bug 5507 is open again.

**Test.** `observer_trusts_key_given_up.py`.
