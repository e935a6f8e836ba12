# 2503: after 3.4 hours, a follower with the host's token can never resume

Status: fixed

Found by a model testing followers and remote clients, at 6c29d806.

**Trigger.** A remote follower has 31,000 blocks in its list, and its connection breaks.

**How it showed.** `busy`, for ever: "one address may hold at most 12582912 bytes of memory".

**Cause.** A running call paid 192 bytes for each entry. A new call paid for the request's bytes and for its decoded form as well, all at once.

**Fix.** A call gives those two back before it pays for its list. Together they are under 192 bytes an entry, so a list that a call could grow to can open one, whatever the quota.

**The option that lost.** A larger quota for the host would only have moved the edge, to two followers or a smaller `memory-limit`.

**Tests.** `a_follower_of_either_role_can_resume_with_the_longest_list` fails without the fix. The script is `host_follower_cannot_resume.py`.
