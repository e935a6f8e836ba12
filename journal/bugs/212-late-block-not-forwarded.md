# 212: a late block from behind the window is not forwarded

Status: fixed

It was left by the fix of [59](059-forward-to-misses-repair.md), and a model showed it on real nodes.

**How it showed.** A member got a block as `late` after its slot had left the window. A node behind its `forward-to`, with a longer window, never got it.

**Cause.** Only the workers handed fragments to the relay, and they refuse a slot outside the window. With the slot went the record of which fragments were passed on, and the promise is at most once.

**Fix.** The sets of every late block go straight to the relay, less what was passed on before. That is known from three places.

| What was passed on | How the node knows |
| --- | --- |
| A set that was recovered | It is in the log. |
| Fragments of a slot that is not closed | The owner's marks, which the late block now sets too. |
| Fragments of an unfinished set of a closed slot | A node that forwards keeps such a slot's marks, up to 1 MiB of them, and writes them to `relayed` at a stop. |

Kept marks name their leader, so a stranger's can't hold back the true block after a schedule is corrected. Two fetches of one slot take turns, so only the first forwards.
Where the node does not know, it sends: after a crash ([bug 97](097-relays-again-after-restart-untried.md)), past the 1 MiB, once the log has trimmed the sets, and when it fetches a block again that it failed to log. A repeat costs the receiver a count, and silence would cost it the block.

To log the marks would be exact in those cases too, but adds a kind of record for the sake of a few duplicates. A first guess was that `LatePart::Set::logged_at` shows a logged set. It is set only for very large slots.

**Test.** `a_late_block_from_behind_the_window_is_forwarded_and_no_fragment_twice`, with and without a restart. It was seen to fail with each of its two planted faults. `late_block_not_forwarded.py` failed before, and passes.

**Cost.** A node that forwards takes up to 1 MiB more, and sends old late blocks that the receiver may refuse. It looks a late block's slot up once more, and no longer recovers its sets a second time. The file `relayed`, which no release has, gained a second list.
