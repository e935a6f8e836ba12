# 8201: a key from a pipe is read twice

Status: fixed

Found by a model testing 0.7.0.

**Cause.** `run` repeats a start that has to wait, and each try read the key. Its check of the limits also read a piped peer list.

**Fix.** `run` reads the key once, and hands it to each try. The check leaves a pipe alone. A piped peer list or delegation is still read by each try that gets that far.

**Test.** None of its own in this repository.
