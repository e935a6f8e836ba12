# 3304: gaps come late where few leaders are heard

Status: open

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

**Left to try.** Keep the furthest slot, but run words on only at a pace that blocks have borne out. Date a word only if its slot was near the RPC's when it came. Run some thousand seeds on each.

**Tests.** The script, which is expected to fail.
