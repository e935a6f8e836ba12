# 3043: follow.py never gets a block over a slow link

Status: fixed

Found by a model testing the clients. It came with the fix of [bug 2508](2508-follow-example-keeps-silent-node.md), which no test had tried on a slow link.

**How it showed.** At 400 kbit/s, the node sent 12 MB in 240 s for a block of 2 MB that never came.

**Cause.** The example's patience doubles with each silence, and fell back to 2 s with any batch but a call's first. Each call begins with two empty batches, so no large batch ever had more than 2 s.

**Fix.** Only a batch with a range lowers the patience, and by half at most. The next call resumes after that range, so the patience can't fall without progress.

**Cost.** After a silence, the example is slower to leave the next silent node until ranges have come. The block takes 67 s, and took 43 s with 6c29d806's example, which had no watchdog. Cancelled calls waste the difference.

**Tests.** `examples_on_slow_link.py`. `follow_example_never_fails_over.py` still passes both ways.
