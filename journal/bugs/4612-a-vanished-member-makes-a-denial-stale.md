# 4612: beside a vanished member, an observer denies a block that has just come

Status: fixed

It is what was left of bug 3806, and the fix of bug 4601 made it common. A model that tested that fix found it.

**How it showed.** One member's machine was off, and a caller polled an observer for a block. A sound member logged it. Only then did a second caller ask, and it got `not_found` after 1.7 s.

**Cause.** A recheck waited 2 s for that machine. The upstream could not tell a repeated request from a new caller's, so it gave a slow recheck's result to both.

**Fix.** Each request says how long its search has run. The upstream takes that off the time of arrival, so a delay only makes the search seem younger. It denies a block only from a round that began after the search did. An observer passes the age on to its own upstreams, and counts their answers as that old.
The age travels in the call's number, which was always 0 for transfers. Older releases only repeat it. An observer or a spare that still runs one tells no age, and so keeps the rule of [bug 3806](3806-a-stale-lookup-denies-a-block.md) until it is upgraded.

**Options not taken.** Neither was built. A mark on a search's first request is lost if that request is turned away, and each hop would have to remember it. Asking the quick peers once more never ends in a cluster whose round outlasts a request.

**Tests.** `a_slow_recheck_denies_nothing_to_a_search_that_began_after_it`, over one hop and two, and `vanished_member_stale_denial.py`.

**Cost.** A caller that comes during a slow round waits for that one and the next: up to 4 s beside a vanished member.
