# 2403: an upstream's slow or busy lookup is passed on as "not found"

Status: fixed

Found by a model testing observers.

**How it showed.** An observer was told five times that a block was not found, while its upstream could fetch it from a holder at 256 kbit/s. In a chain of observers, two fetches of unknown ids just before did the same.

**Cause.** A lookup asked for 128 indices, gave up after 3 s, and took a peer's "busy" for "not held". All of that became an empty answer.

**Fix.** A lookup is a task that outlasts the request, and asks only for as much as the asker wants. It ends in one of three ways: found, lacking, or unsure. Only the second is an empty answer, and it needs the word of every peer that could be reached. An observer or a spare whose upstream still can't tell at the end of a search gives `busy`, whatever the others said.

**Test.** `a_lookup_says_that_nobody_has_a_block_only_once_the_slow_and_the_busy_have_said_so`, `an_observer_does_not_deny_a_block_while_one_of_its_upstreams_cannot_tell`, `slow_holder_not_found.py` and `busy_lookup_says_not_found.py`.

**Cost.** While a member hangs, a miss takes an observer about 12 s in place of 3. An upstream that always says "busy" turns an observer's misses into errors, though it keeps no block from it.

A peer that is dead, or silent through two tries, counts as not reached. Otherwise one dead member would make every miss an error.
