# 3012: `Node::start` panics in an async function when it should return an error

Status: fixed

Found by a model testing the operator's tools and the clients.

**How it showed.** A node with peers whose `api-socket` was taken ended its host with "Cannot drop a runtime in a context where blocking is not allowed".

**Cause.** The start makes the peers' runtime, and any later failure dropped it on the caller's thread.

**Fix.** Within a runtime, the start runs on a thread of its own. That covers whatever else it drops or waits for.

**Tests.** `a_start_that_fails_in_an_async_function_returns_its_error`, and `embedded_start_panics.py`.
