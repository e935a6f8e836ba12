# 6401: an upstream without the epoch makes its observer deny a block

Status: fixed

Found by a model checking a record of clients' requests.

**How it showed.** An observer had an old epoch's leaders, and its upstream lacked them. The observer said `not_found` of a block that three members held.

**Cause.** Without the leader's key, the upstream said that nobody had the sets, and asked nobody.

**Fix.** It runs the lookup all the same. Bytes that give the wanted root show that the set exists, whoever signed it. The upstream then counts as down for that request, so the asker takes another upstream's answer or says `catching_up`. If no peer has such bytes, the answer is still `not_found`. A spare's primary does the same.

**Not chosen.** To say "can't tell" without a lookup would turn each true `not_found` of that epoch into an error, for good. To pass the sets on unchecked would let one quick liar hide the block behind a copy with a bad signature.

**Cost.** Requests for unscheduled slots now cause lookups, within the same 128 calls a second. The block comes only once some upstream has that epoch's leaders.

**Test.** `upstream_without_epoch_denies_block.py`.
