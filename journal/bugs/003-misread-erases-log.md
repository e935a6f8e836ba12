# 3: one misread bit at a start erases every later commit of the newest segment
Status: fixed

**Found by** a model testing the log, on ext4 over a drive that answers one read with one wrong bit.

**How it showed.** The log was intact, sealed and cleanly stopped. The start discarded 19 durable commits "as a torn tail" and zeroed their heads. Eight of ten delivered
blocks were gone, one was emitted again under other numbers, and the next start refused the log that the node itself had damaged.

**Cause.** `Scan::of_newest` gave a faulty commit a second try, which was meant for a reader beside a running writer. If that try succeeded, the scan took in that one commit and stopped.
It kept the list of "torn" heads from before the try, and recovery erased them all, though later heads said that they had been durable.

**Fix.** Two rules, both in `log/src/scan.rs`:

- The scan walks on until it has reached all that any head calls durable, and looks for torn heads anew each time. If it can't get there, that is damage, and the start touches nothing.
- A fault counts only if a second read shows one too.

The report suggested only the first rule. That would have left the same loss in the last commit after a kill, which no later head vouches for: one misread of its head or of a blob made it a torn tail.
The test's first failure was of a third kind, a misread of the segment's very first head.

**Test.** `damage::a_misread_at_a_start_erases_nothing` in `crates/log` misreads three bytes of each block of the newest segment: once on an unsealed log, and one to four times on a sealed one.
I saw it fail without the fix ("1 misreads at 0").

**Script.** `misread_erases_log.py`: passed 3 of 3 times.

**Cost.** A start reads up to 4 MiB more for each file that it scans, where the commits end. Nothing changes on the commit path or in the format.
