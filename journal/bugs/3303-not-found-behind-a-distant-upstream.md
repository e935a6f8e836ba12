# 3303: a false `not_found` behind a distant upstream

Status: fixed

It was the cost of bug 2411's fix. A model that tested that fix showed it.

**How it showed.** An observer's second upstream was an observer 150 ms away, which alone held six blocks. The first one fetched them all, but its own observer was told six times that they were not found.

**Cause.** A lookup must not wait for an upstream that may be waiting for it. So it gave such a one 0.5 s, handshake included, and took no answer for "not held".

**Fix.** After those 0.5 s it asks that upstream for its own log alone, and waits for the answer. A request for exactly two indices means that. It needs no new message: earlier builds read it as a usual request, and end their lookups after 3 s.

**Option not taken.** Asking for a list of blocks would tell only about a block's last set. The first choice of size was one index, but the search for rivals uses that.

**Tests.** `a_lookup_waits_for_the_log_of_a_distant_upstream_that_is_no_member`, and `slow_second_upstream_not_found.py`.

**Cost.** One more call to such an upstream, and a block from there may come a set at a time. What that upstream would itself have to look up still gets only 0.5 s, or as long as its log's answer takes.
