# 319: fills keep all turns for History and fetch

Status: fixed

**Found by** a model checking a record of clients' requests.

**How it showed.** Six fills of one node each had 100 missing runs. Another program's `keelway fetch` of a logged block got `busy` 40 times of 40.

**Cause.** The node has five turns, and refused a call at once if none was free. A fill makes its next call as soon as the last has ended, so it always got there first.

**Fix.** A call now waits for a turn, in order, for up to 2 s. Its process's share of four counts the waiting ones too, so no process can fill the queue.
A pause in the fill would mend only this one client.

**Test.** `callers_that_call_again_at_once_keep_nobody_from_a_turn`. On real nodes none of the 40 fetches is refused now, and the slowest took 0.5 s. The script of [130](130-stuck-fills-shut-out-fetches.md) still passes.

**Cost.** While five long calls run, `busy` comes 2 s later.
