# 508: `doctor` passes a log that the node can't write
Status: fixed

**Found by** a model testing 0.6.0.

**How it showed.** After a run or a restore as root, `doctor` passed. The node then did not start, or started and died when a trim came to one of root's segments.

**Cause.** `doctor` only read the log. A start opened only the files that it needed, and a trim renamed a file for reuse before it had tried to open it.

**Fix.** One function checks that a log's folder and files may be written. A start, a replay, `doctor` and a reload that names another `data-dir` all call it. `doctor` also checks the summaries and the small files, and prints the `chown`.
A start checks only 4,096 files, which is 128 GiB, since an archive may have millions. So a trim now removes a file that it can't open, and makes a new one.

Opening each file for writing would be the plainest check, but on an overlay that copies the whole log. So the check asks `access`, and opens a file only to confirm a refusal.

**Tests.** `a_start_and_doctor_both_refuse_a_log_that_the_node_could_not_write` and `an_old_segment_of_another_user_is_removed_and_not_reused` failed without the fix.

**Script.** `started_once_as_root.py` passes with `how=run` and `how=restore`.

**Cost.** A start makes one more system call for each file that it checks.
