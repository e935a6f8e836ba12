# A peer has a block, lacks it, or does not know

## The problem

A model's review of 0.7.0 put 74 of 679 bugs under "proving that nobody has a block", and ten of the last 32 were caused by a fix.
A peer could not say "I don't know". After a read error it sent an empty list, and a refused connection counted as a lack.
Each bug then got a timer that guessed when such an answer could be believed: reunions, silences, marks, and repeated searches.

## The decision

Protocol 4 has `Unknown`, and `Partial` for an answer that leaves out spares or members. `Verdict::of` is the one place that adds answers up.
An unknown peer is asked again for 5 s, and a miss then says how many were unreachable. So running out of time gives a count, and no longer a false fact.

The 5 s cover the 3 s between a member's routine greetings, by which it learns of moves. They were chosen by that, and not by a sweep.

## Options

These were weighed against the scripts of fixed bugs by reading. Only the chosen ones were built.

| Option | Why not |
| --- | --- |
| Treat an unknown peer as a busy one, which already gets 20 s | Bug 4614's script allows ten callers 10 s beside a vanished member. |
| Give each search its own 5 s | A History with ten missing parents would wait 50 s beside one dead member. So the node's searches share each peer's wait. Each still asks the peer, so no denial is cached. |
| Count the 5 s from the start of the call | A call that began during a cut would give up on a spare just as the cut heals (bug 6105). So time counts only while the node hears from members. |
| Have a member say `Unknown` for as long as any spare is absent | After a failover the old primary may be gone for good. Its member's blocks would then be left out of every History. So the member awaits a spare for 4 s, and then answers with a count. That is what is left of `reunion.rs`. |
| Drop "was found" from a miss with unreachable peers | The scripts look for those words, so they would have passed whatever the node did. |
| Delete `Call::search_age`, as the review advised | A lookup outlasts a request: 20 s among 2,500 members, against a patience of 4 s. Without the age, an upstream can't tell a repeated request from a new search, so it must cache a denial (bug 3806) or never end. The age stays. The rechecks' guesses for askers that send none are gone, with their list of overdue members. |

## Costs

The first miss, and the first History, after a member goes down takes 5 s more. A node whose only peer has a bad sector gets `catching_up` for that block for good.
