# 6402: History calls slots skipped whose leaders it lacks

Status: fixed

Found by a model checking a record of clients' requests.

**How it showed.** A new member lacked an old epoch's leaders. That epoch ended in a fork of four blocks, which its peers held. History gave neither those blocks nor a gap.

**Cause.** History takes no peer's list of unscheduled slots. The next epoch's blocks linked across them, so they counted as skipped. Only slots that were gaps anyway got the reason `unscheduled`.

**Fix.** An empty slot is a gap if it has had no leader at any time in the call. An epoch that comes during the call may be too late for the peers' lists.

**Cost.** Unscheduled slots that really were skipped are gaps too, as are those below a chain's first schedule. `keelway history` then exits with 1.

**Test.** `history_skips_unscheduled_blocks.py`.
