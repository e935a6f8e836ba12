# 4124: reordering two RPCs of one host and port may not help

Status: fixed

Found by a model testing [the rule for RPCs that disagree](../who-may-replace-leaders.md).

**How it showed.** `namesakes_swap_words.py`. Two URLs differed only in their paths, and the operator moved the sound one to the front. The node gave the wrong key's block, and lost 11 of 64.

**Cause.** Such RPCs were named by their places, so each took over the other's word. Both then seemed to have changed, and the faster won.

**Fix.** Where RPCs of one host and port have different paths, their names include 16 bits of the path's hash. That is too little to give away a token.

**Not taken.** With a hash in every name, each new token in a path would drop that RPC's word.

**Cost.** An RPC counts as new when it gains its first such namesake or loses its last, or when its path changes beside one. URLs that differ only in a login or query are taken for one service and still count by place, as does one pair of paths in 65,536.

**Tests.** The script, which failed before.
