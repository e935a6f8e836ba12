# 5: embedded `flush()` returns before a block without parity is durable

Status: fixed

**Found by** a model testing the clients.

**How it showed.** A host submitted all data fragments of a block, awaited `flush`, and was killed. The block was gone in 14 of 20 tries.

## Cause

`flush` waited until the ledger had no reports left. A set without parity makes no report until it has gone quiet and a worker has found its shape, so the ledger was idle while the work had not begun.

## Fix

The node remembers the slots that the host has submitted. `flush` asks, on the ledger's thread, whether the owner has a timer, a search, a recovery or a report left for any of them, and answers once it has none and the log is durable.
That thread also passes the parity hints on, so no search can start between the look and the answer.

The owner's list of slots with work had two holes, in which a set was in no queue: a verdict that waits for the end of its worker's batch, and a set that is lent for the shortcut. Both count now.

A clean stop had the same mistake, and dropped such a set as incomplete. The reader's last steps, of 200 ms at most, now go on while the host's slots have work. A `flush` that meets a stop says `Stopping`.

Waiting for all of the owner's work was the simple option. A leader can keep searches waiting for as long as it likes, and would then hold up another's `flush`.

## Tests

`a_flushed_block_without_parity_outlasts_a_kill` failed before the fix. The script `flush_returns_early` passes, with 20 kills.

## Cost

`flush` looks again every millisecond while work is left. No format or protocol changed.
