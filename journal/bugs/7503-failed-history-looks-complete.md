# 7503: the Rust client's history looks complete after an error

Status: fixed

Suspected by a model that tested embedding, and then shown by a test.

**How it showed.** A mock node ended a history with an error, between two blocks. `next` gave an error that counts as temporary, and called again it gave `None`, as at the end.

**Cause.** A tonic stream gives its error once, and then ends.

**Fix.** `History` keeps its first error, and gives it at each later call. `Events` and `Follower` have no end, and call the node again.

**Test.** `a_history_that_has_failed_never_looks_complete`.
