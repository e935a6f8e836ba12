# 3802: an observer or a spare is told `not_found` after a sample of members

Status: fixed

Found by a model that compared the manual with the contract.

**How it showed.** One of 24 members held 20 blocks. An observer was told that 5 of them were not found. Among 8 members it got all.

**Cause.** An upstream's lookup asked 16 peers, and passed their word on as everyone's.

**Fix.** It asks all, 16 for each turn. The asker is told to ask again meanwhile, and its fetch ends with `busy` after 20 s. The lookup goes on until nobody has asked for 15 s, so a retry joins it.

**What the first version missed.** One member that always says "catching up" kept a lookup from ending. In a large cluster it had seldom been drawn, and now it always was. So busy members are asked again for 40 s, and then count as unreachable.

**Tests.** `a_lookup_says_that_nobody_has_a_block_only_once_it_has_asked_every_member`, `a_member_that_is_always_busy_does_not_keep_a_lookup_from_ending`, and `lookup_asks_only_a_sample.py`.

**Cost.** The rate of calls is as before: 32 a second for one asker. So by arithmetic, a miss takes retries from about 640 members on, and 80 s among 2,500. Misses that run together share that rate. It was run with 42 at most.
