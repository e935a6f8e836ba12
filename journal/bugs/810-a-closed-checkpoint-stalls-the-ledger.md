# 810: a closed commit that holds only a checkpoint stalls the ledger

Status: fixed

It came with early ranges, and was in no release. Seed 5683 of the simulator never ended.

**Trigger.** A follower takes early ranges, and a new segment's checkpoint is by itself as large as a commit may be. That takes a very small log.

**How it showed.** The ledger was always due and did nothing. On a real node its thread would spin, and no set would be logged until a tick wrote a record.

**Cause.** The ledger closed the commit for its size. A closed commit keeps reports waiting until it has begun. But the ledger began one only if it had appended a record, and a checkpoint is none.

**Fix.** Any closed commit counts as unwritten.

**Tests.** `a_closed_commit_is_written_though_it_holds_only_a_checkpoint` fails without the fix. The simulator now fails a run whose ledger stays due for a million steps. Seed 5683 failed so at first, but later changes have shifted its timing.
