# 325: a restart while catching up forgets how much is unread

Status: fixed

**Found by** a model testing the core, with [bug 324](324-catching-up-trims-an-open-slots-sets.md).

**How it showed.** A member logged half of its log while it reached no peer, was restarted, and logged another half. A consumer that had waited throughout got `too_old`.

**Cause.** Each start counted the unread part of the log from zero, though the run before had let nobody in.

**Fix.** The file `unread` keeps where that part begins, until consumers are let in. It is written within 0.2 s, and at a stop. A record in the log was not chosen: each checkpoint would have to carry it, or a start would search most of the log for it.

**Test.** `what_an_earlier_run_kept_from_consumers_counts_as_unread` failed without the fix.

**Cost.** One small file while a node catches up. What an older version logged while catching up is not counted.
