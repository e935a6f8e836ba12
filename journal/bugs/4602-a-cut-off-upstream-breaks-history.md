# 4602: one cut-off upstream breaks an observer's History, though its other is sound

Status: fixed

It came with the fix of bug 2403. Found by a model testing the clients.

**How it showed.** One of two upstreams still answered, but had lost its member or its cluster. A range had a parent that nobody held. Each History call failed after 20 s with `busy`, and a follower's ancestor took 14 s. With that upstream killed, all came at once.

**Cause.** A lookup that reached nobody ended as "unsure", which is answered with "ask again". The asker needs the word of each upstream that says so.

**Fix.** Such a lookup ends as "cut off". Its answer is the one that every release takes for a peer that is down. So another upstream's word is enough, and an asker that has no other says `catching_up` at once.
That outcome is kept and rechecked like a denial. An observer that knows that all its upstreams are cut off gives it too, or a loop of them would deny a block on each other's word.

**Option not taken.** The asker could give up on an upstream once another has denied the block. But it can't tell a cut-off one from one that is fetching from a slow holder, which was bug 2403.

**Tests.** `a_cut_off_upstream_counts_as_one_that_is_down`, and `cut_off_upstream_breaks_history.py`.

**Cost.** A fetch no longer waits out a short cut of its only upstream. It fails with an error that can be retried.
