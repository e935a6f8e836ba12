# 3113: beside a healthy node, `slot` and `log verify` report a crash

Status: fixed

Found by a model testing the log.

**How it showed.** At 30 MB/s on a drive of 100 MB/s, `slot` named torn sets in 110 of 1,023 calls, and called the block lost in 4. `log verify` named them in 54 of 415.

**Cause.** A commit and its witness are written together, and the short witness can land first. The reader put that commit back, as a start does after a crash.

**Fix.** A reader asks whether a writer holds the folder's lock. If so, the log ends for it before a faulty commit that may still be in flight.

**Not chosen.** To wait a while and read again would give the same wrong answer on a disk that hangs.

**Tests.** `a_reader_takes_a_faulty_last_commit_for_torn_only_once_its_writer_has_gone`, and `tools_beside_a_busy_node.py`. A test of format 3 erased a commit under a writer that was still open, which now looks like a write in flight. It ends that writer first, and asserts the same.

**Cost.** Beside a node, damage to the last commit shows only after the next commit or the seal.
