# 43: gRPC health says `SERVING` while the node is cut off or its disk is full

Status: fixed

**Found by** a model testing the clients.

**Cause.** Health followed whether the API takes calls, which it also does while the node is not ready.

**Fix.** It also asks for the one verdict behind `/ready` and the status. A hung write announces nothing, so it asks ten times a second. Watchers hear only of changes.

**Test.** `health_follows_readiness_and_reflection_lists_the_service` now cuts its node off, and was seen to fail with the fix taken out.

**Script.** health_serving_while_unready passes with both faults.

**Cost.** Health can lag by 0.1 s. `Backend` has a new method.
