# 520: a leader that waits for each answer can't submit a full block within its slot

Status: open

**Trigger.** A host submits 40 MB with a set in each `SubmitFragments` call, and waits for each answer.

**How it shows.** 0.6.0 takes 0.9 s. It now takes 0.39 to 0.44 s on a busy virtual machine. With three calls open, as the manual says, it takes [about 0.13 s](../leaders-path.md).

**Cause.** Each call was checked twice, on two threads, and was read 8 KiB at a time. That is mended. What is left is mostly the waking of threads, which a virtual machine makes dear:
the host, the API's thread, the ledger and the relay each sleep between two sets. [The journal](../submitting.md) has the figures.

**Proposed fix.** Memory that the host and the node share. Waking the ledger and the relay after the answer was tried, and so was polling between calls. Neither showed a gain.

**Test.** `submit_overruns_slot.py`. CI runs it and expects it to fail.
