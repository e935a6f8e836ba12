# 4611: an observer denies a block during a short cut of its upstream

Status: fixed

It came with the fix of bug 4602. A model that tested that fix found it.

**How it showed.** An observer followed a member, and a second observer that followed it back. The member was cut off for 4 s from the holder of a block. After 2 s, a fetch said `not_found`, and History named a gap.

**Cause.** The member said "don't wait" before the observers knew of the cut. The second observer had nobody to ask but the asker, and said "lacking". That counted as the cluster's word.

**Fix.** A denial needs a chain of answers that begins at a member. At each hop, only an upstream that is a ready member, or else the one nearest to those, continues the chain. The asker checks that, since 6c29d806 says "lacking" in any case. An observer that has nobody to ask says "don't wait".

**Wrong guesses.** That was expected to fix History too, which still named the gap. It checks its contact by asking for a list, and a cut-off upstream gives that from its own log. It now needs the same chain before it calls a parent missing.
And once the member had said that it was not ready, the second observer counted as the nearest for 4 s, on the asker's own old word. If it ran 6c29d806, the denial came back. An observer now takes the place of a lost upstream only once its word from the members is 1 s newer than that one's last.

**Tests.** `observers_in_a_loop_deny_nothing_without_the_word_of_a_member`, and `loop_denies_block_in_short_cut.py`, also with `call=history` and `late=1 old=6c29d806`.

**Cost.** While the nearest upstream is cut off and has not said so yet, and for about 1 s after, a miss is an error that can be retried, even if a farther one is sound.
