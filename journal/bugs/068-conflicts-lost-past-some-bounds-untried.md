# 68: conflicts are lost past some bounds

Status: open

It was a known limit of 0.5.0, found by a model reading the code.

**Trigger.** A lying leader passes the bounds on links, remnants or dropped roots.

**How it would show.** A conflict is not reported.

**Cause, by reading.** The node keeps a bounded number of links, remnants and roots of dropped sets. A rival of one that it has let go meets nothing to compare with.

**Proposed fix.** None has been worked out. It should first be shown on real nodes. Nobody has tried a fix yet.

**Test.** There is none. It is known only from reading, and no script has been written.
