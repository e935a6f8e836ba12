# 3308: a second upstream can't take back its own slot length

Status: fixed

Found by a model testing the fixes of the tip, epochs and observers.

**How it showed.** `second_upstream_cannot_mend_length.py`. The first upstream was dead. The second gave slots of 2,000 ms and was mended, but the observer kept them, also after a restart.

**Cause.** Stored slot lengths always counted as the first upstream's.

**Fix.** `upstream-notes` has the lengths that each upstream last named while they were in force. A later upstream must keep those of an earlier one, and may change its own. Lengths of unknown origin still count as the first's.

**Tests.** The script.

**Cost.** A new kind of line in `upstream-notes`, which a reader that does not know it skips, and one write when an upstream's lengths change.
