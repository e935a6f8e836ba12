# 11017: the Rust `Blocks` has no memory limit

Status: fixed

Known from reading, and shown by a model testing the clients.

**How it showed.** 36 blocks of 60 MB without a parent took 2,065 MiB, against 1,151 in TypeScript.

**Cause.** It held every such block until the root passed it.

**Fix.** It holds at most 1 GiB, and asks again for what it has dropped, by the rule of bug 12503. All three clients now count batch ends too.

**Test.** `blocks_past_the_memory_limit_are_asked_for_again_in_one_call`.
