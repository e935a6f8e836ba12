# 3608: a fragment is passed on twice within one run

Status: open

Found by the simulator, in seed 938035 at 42c53823.

**How it shows.** Node 4 passes position 2 of the first set of slot 1054 on twice.

It has not been traced, or shown on real processes. [Bug 3604](3604-evidence-forwarded-again.md) had the same sign.
