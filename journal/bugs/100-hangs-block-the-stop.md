# 100: a reload, a start or a shared standard error that hangs blocks consumers or the stop

Status: fixed

**Found by** a model following up leads from reading, and one retesting the known limits.

**How it showed.** With a schedule file whose read waits, six reloads left new subscriptions and fetches without an answer, and SIGTERM did nothing. Nor did it during a start on that file, or once another program had filled a shared standard error.

## Cause

Each reload took a thread of the pool's queue for the host, which subscriptions need and a stop waits for. SIGHUP reloaded on the thread that obeys signals. That thread also runs the start, and it wrote standard error with a call that blocks if the room that `poll` saw has gone.

## Fix

- Reloads take turns on one thread of the pool, for which a stop waits 10 s at most. If that is a small node's only one, the node starts two more after 4 s. All who ask during one share the next, so a SIGHUP is never lost. Refusing them as `busy` was suggested, and would lose it.
- Standard error is opened a second time without blocking, or written with `MSG_DONTWAIT` if it is a socket. Setting the flag on the inherited descriptor would set it for the other program too.
- During the start a timer rings every 10 s, and its signal ends the process if a stop has been asked for.

The first version gave each reload a thread of its own. `a_small_member_takes_six_threads_at_its_start_and_no_other_later` refused that, and rules out a thread for the other two as well. A pipe that the node's user may not open again, or a file on a hung mount, is still written as before.

## Tests

`a_reload_that_hangs_holds_up_neither_consumers_nor_the_stop` and `a_start_that_hangs_on_a_file_can_be_stopped` failed before the fix. `a_full_pipe_or_socket_is_not_waited_for` covers the new write.

Scripts that pass on real processes: `hung_reloads_block_consumers`, `hung_reload_blocks_stop` (all three ways) and `shared_stderr_blocks_stop`.

## Cost

Two more threads on a small node whose reload has hung. A sound start that takes over 10 s and is told to stop ends as if killed.
