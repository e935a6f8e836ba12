# 2411: observers that feed each other wait 3 s for each gap of a History

Status: fixed

Found by a model that checked clients' records.

**How it showed.** A History with 20 parents that nobody holds was still open after 60 s. A member took 0.4 s.

**Cause.** A lookup asked its own asker back, and each waited for the other until its time was up.

**Fix.** A lookup leaves its asker out. That ends only loops of two, and since bug 2403 no timeout ends the longer ones. So an observer's verdict waits only for upstreams that are members, or else for the one with the newest word from those. The others get 0.5 s to answer from their logs. Ordering upstreams by their delay was the first idea, but a node's delay can be below its upstream's, since stripes are passed on early.

**Test.** `observers_that_all_follow_each_other_agree_that_nobody_has_a_block`, and `observers_history_crawls.py`.

**Cost.** A version that only a slow observer two hops away holds, off the way to the members, could be missed. That became [bug 3303](3303-not-found-behind-a-distant-upstream.md).
