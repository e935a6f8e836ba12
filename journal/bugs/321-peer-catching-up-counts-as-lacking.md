# 321: a peer that is catching up counts as lacking its blocks

Status: fixed

**Found by** a model checking a record of clients' requests.

**How it showed.** The only holder of ten blocks had just restarted. History and fetch by id on its peer said `not_found` at once.

**Cause.** The answer "catching up" counted as a refused connection.

**Fix.** It counts as busy: the peer is up, and is asked again for the 20 s that any silent peer gets. Only then is it unreachable.
An error that can be retried was not chosen. One peer that said "catching up" for ever would stop every History call at its first skipped slot.

**Test.** `the_only_holder_is_waited_for_while_it_catches_up` failed without the fix.

**Cost.** While a peer catches up, a History call over an empty slot, or a fetch of a block that nobody else has, takes until that peer is ready, or 20 s. [400](400-unready-peer-stalls-every-history-call.md) ends that for a peer that stays unready.
