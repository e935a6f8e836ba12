# 4315: two starters that reach only each other are ready without the window

Status: fixed

Found by a model repeating the script of [4312](4312-ready-after-cut-beside-a-starter.md). In 1 of 20 runs on overloaded cores, the node had ended its catching up before the cut, 23 slots behind. The likely cause is that the holders missed its first polls.

**How it showed.** Two of five members start, and are cut off from the other three. One was ready with 0 of 12 blocks. 6c29d806 does the same.

**Cause.** A starter counts as holding nothing. Once every other peer had failed one poll, `CatchUp::judge` awaited nobody. Only peers that had answered got the last peers' 30 s.

**Fix.** While a node has matched only starters, silent peers get 14 s ([at first 30](6101-dead-peers-hold-a-start-for-30-s.md)), and are tried again and again. A peer is silent if its last try timed out or found no route. A refusal shows that no node runs there, so a cluster that starts bit by bit does not wait. Nor does a node wait for peers that are few enough to be liars.

**What is left.** After a cut of over 14 s, the two are still ready without the window. They see just what they would if the whole cluster started and three machines stayed off, and then they must become ready. A firewall that answers with refusals looks like nodes that are down. And three starters are still the three peers that a node needs.

**What would not do.** To wait for peers that refuse, too. The first two or three nodes of any new cluster would then take 14 s.

**Cost.** Two or three members that start together take 14 s to be ready if no other runs and a third of the members' machines are off or hang.

**Tests.** `two_starters_wait_for_peers_that_are_silent_at_first` and `ready_on_a_starters_word.py`. `silent_peers_hold_a_start_for_14_s_and_only_if_they_are_a_third_and_no_other_serves` bounds the cost.
