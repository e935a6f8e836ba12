# 3304: gaps come late where few leaders are heard

Status: limit

Found by a model testing the fixes of the tip, epochs and observers.

**How it showed.** `slow_spell_restarts_timers.py`. A node on `--rpc` heard 50 of 200 leaders. Each `gap` was due within 62 s, and came after up to 97 s. The delay grew through the run.

**Cause.** Under a third of the leaders, timers start by [where most of those heard put the chain](../what-bears-out-a-tip.md). Each leader's word runs on from its newest slot, for its whole age, at the pace of the last few seconds. A slow spell so moves minutes-old words far back, and timers restart. After a cut, repaired old slots seem to count as just heard, which we have not confirmed.

**Tried.** Commit a06a9b87 keeps the furthest slot that each word has reached. The longest wait, in one run of each:

| Fault | Without | With |
| --- | --- | --- |
| `how=rpc`: the RPC runs at half speed for 14 s of each 50 | 97 s | 73 s |
| `how=chain`: the chain does | 89 s | 60 s |
| `how=cut`: a member was cut off for 2 minutes | 79 s | 79 s |

We removed it. It ends one case of three, and it would also keep for good what a moment's fast pace adds to a word. That could turn a late gap into a false one. It passed the seeded test's usual 33 seeds, but earlier drafts failed only 1 in 1,000.

**Fixed in part.** A word now runs on at each pace only while that pace lasts, so it never goes back, and a moment's error counts only for that moment. The pace is the fastest that blocks have lately borne out, or the RPC's if that is faster, up to the set one. The longest waits are now 61 s for `how=chain` and 66 s for `how=rpc`, where the RPC passes a slot up to 7 s late. It costs one addition for each word and tick.

**What is left.** Those seconds, and `how=cut` at 79 s. We did not date repaired slots by when the RPC passed them. Old blocks beside a sound RPC look like new ones beside an RPC that leads, so with an early signer that would turn a late gap into a false one.

**Why knowing what came by repair is no fix.** After the cut, the node has old turns of about 19 leaders from its peers, and new ones of a few leaders that are on time by the RPC. It hears just the same, by the same ways, if its RPC is ahead, the leaders of the newer half of those turns sign early, and the honest leaders' blocks come only by repair. Those liars are a minority of the leaders heard, and a twentieth of all.
G6 wants the gap within 62 s in the first case. In the second it forbids one until a window after the slot's own time, and G2 forbids one over coming slots. So no design keeps both until most of the leaders heard bear the tip out. The node errs to the late side, which loses nothing. We did not build that change.

**Tests.** `an_rpcs_slow_spells_delay_no_gap_where_few_leaders_are_heard`, which failed before, and the script with `how=cut`, which is expected to fail.
