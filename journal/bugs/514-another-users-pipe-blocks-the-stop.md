# 514: another user's full pipe blocks the stop
Status: fixed

**Found by** a model testing 0.6.0. Bug 100 left this case.

**How it showed.** Standard error was a pipe that another user owned, and that another program also wrote to. Once it was full, SIGTERM did nothing.

**Cause.** The node opens a pipe a second time, to write without waiting. It may not open another user's, so it wrote after a poll. If the other program took the room in between, the write waited, on the thread that obeys signals.

**Fix.** A timer interrupts such a write after 50 ms.

| Option | Verdict |
| --- | --- |
| A thread that only writes | A small node has six threads, and the manual's limits count on that. |
| `splice` from a pipe of the node's own, without waiting | It does not cover a terminal, which `sudo -u` leaves with another owner too. |
| Let SIGTERM itself interrupt the write | The signal may come just before the write, and the stop writes lines too. |
| A timer that signals the writing thread | Chosen, and the only one built. |

**Test.** `a_full_pipe_that_another_user_owns_and_writes_to_does_not_hold_up_a_stop` races a real node for the room until it sees it wait, and then stops it. It failed without the fix.

**Cost.** Six more system calls for each line, only in this case. A file on a mount that hangs still holds the thread, since no handled signal ends that wait.
