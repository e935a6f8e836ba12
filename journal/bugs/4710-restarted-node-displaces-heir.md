# 4710: a replaced node can displace its heir just after that one's restart

Status: fixed

Found by `a_node_on_a_new_folder_replaces_a_dead_takeover_for_good`, which failed in 2 of 240 runs on a busy machine.

**Trigger.** A node that had taken a key over stops. Another inherits the takeover on a new folder, and restarts at once. The first is started as soon as the heir says `member` again.

**How it showed.** The first should become a spare. Both said `member` for about half a second, and then the heir gave way.

**Cause.** A build that printed each check failed in 5 of 420 runs, all in one way:

1. The peers follow the heir on its greeting, while their newest record still names the old address. So they check that address, and ask the heir meanwhile.
2. The heir answers at once. It has yet to inherit, so its takeover is 0.
3. The question to the old address is repeated for 0.9 s. In that time the heir inherits and restarts, and the replaced node starts and answers.
4. The peers weigh that answer against the heir's old one, follow the replaced node, and elect it. The later election wins.

A check that found the heir down did the same in a seeded test.

The same test bed showed a second way, without a restart. If peers had followed the heir's notes before its vote, it told them of its takeover only in its next round, 0.5 s later. Until then they followed the replaced node without asking the heir.

**Fix.** What the old address said counts only against a node that was known to run when the check began. If any other answers, the old address is asked again. And an heir announces its takeover as it inherits it.

**Wrong guesses.** We blamed the heir's restart, but it had answered in every trace. A test with 300 random timings passed without the fix, so the present one starts the check itself.

**What would not do.** Always to ask the two addresses in turn. That would add a round trip or a lost note's 0.3 s to each move, and 2,500 members have only 2 s to follow one. Nor to ask again only once the first question has timed out: a spare that took over then needed over a second to find peers that had moved.

**Cost.** A peer that hears of a move only from others follows it one round trip later.

**Tests.** `a_replaced_node_gains_nothing_from_a_check_that_began_before_its_start`, `an_heir_tells_its_takeover_as_soon_as_it_is_the_member`, and `restarted_node_displaces_heir.py`. The test that found it then passed 665 of 665 runs under like load.
