# 270: an honest slot's young sets look unpaid while memory is short

Status: fixed

Found by a model that looked for the case of a narrowed promise: near the least `memory-limit`, liars force out an honest set that is 100 ms late.

**Trigger.** A lone node with 23 slots of window at 108 MiB. Seven liars send unfinished sets of 4:4 to 18:18 at up to 235,000 packets a second. Half of each honest 32:32 set is 100 ms late.

**How it showed.** Up to 3 blocks of 4 were lost, with `overload` and `drop`. One was lost at 128 MiB too. With the default window at its least limit, 175 MiB, four such floods cost no block, since the sets borrow its unused rows.

**Cause.** While memory is short, a slot opens no set if it holds over 2.5 kB for each recent packet. A set of 29 fragments holds 1.7 kB for each. But packets count half at every 100 ms, so in a slot's first 200 ms that can read as 3.5 kB.
The early halves of its next sets were turned away. Their late halves then opened them, and were dropped in the end.

**Wrong guess.** We took the `drop` events to mean that a full pool had pushed young sets out. The counts showed otherwise: each lost set had one drop, and it would have had two.

**Fix.** A slot counts as having at least as many recent packets as it holds fragments. The rule only applies while all sets that can be dropped are young, so those fragments are recent.

| Option | Blocks lost of 4, beside sets of 8:8, 18:18 and 32:32 | |
| --- | --- | --- |
| Before | 3, 2, 0 | |
| Slots with small sets are put aside once young sets fill 3/4 of the pool | 3, 3, 0 | The guessed cause was wrong |
| A slot's share shrinks as the last eighth fills | 0, 0, 0 | In a model of the pool, it turned away honest sets that are only 20 ms late, which all came before |
| **Held fragments count** | 0, 0, 0 | Also beside 4:4, and with honest sets of 8:8 |

**Cost.** Liars' sets of five fragments or more are now held back only by their slot's share.

**Test.** `a_slot_whose_young_sets_wait_for_late_halves_opens_more_while_memory_is_short`, which fails with its planted fault. On real processes it is `late_sets_at_least_memory.py`, with no options. [Bug 271](271-small-late-sets-at-the-least-memory.md) is what is left.
