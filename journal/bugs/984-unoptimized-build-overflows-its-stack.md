# 984: a node that is built without optimization overflows its stack

Status: fixed

**Found by** building 0.6.0's `embed` example in a project of its own, with a plain `cargo build`.

**How it showed.** The host's whole process aborted within seconds of the node's start. This workspace optimizes its `dev` profile, so no test saw it, but a dependency is built with its user's profile.

**Cause.** The vector code for signatures is inlined into a few functions. Without optimization, each temporary value keeps a place of its own, and one such function takes 4 MB of a thread's 2 MiB stack. 0.6.0 has the same vector code.

**Fix.** At `opt-level` 0, the stock library checks all signatures, as on a CPU without AVX2.

**Not chosen.** Larger stacks would not help a host that checks a signature on a thread of its own.

**Test.** `.ci/run unoptimized`, which aborted before the fix.
