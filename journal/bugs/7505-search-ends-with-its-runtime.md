# 7505: an embedded follower's ancestor never comes after its runtime ends

Status: fixed

Suspected by a model that tested embedding, and then shown by a test.

**How it showed.** A host read a follower on one tokio runtime, shut that down during a search, and read on in another. The ancestor never came.

**Cause.** The follower took each aborted search for one that it had ended itself, so this one counted as running for good.

**Fix.** An aborted search that is still needed counts as failed, and is tried again.

**Test.** `a_search_that_ends_with_its_runtime_begins_again`.
