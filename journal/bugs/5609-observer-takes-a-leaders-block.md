# 5609: an observer says Ok to a leader's block, which no member gets

Status: fixed

Found by a model testing the clients.

**How it showed.** `SubmitFragments` on an observer said Ok, and no member had the block 30 s later.

**Cause.** The call did not look at the node's role. An observer relays to no member, and members ask it for nothing.

**Fix.** An observer refuses the call as `invalid`, and says where to submit. To send the block upstream would be a new feature.

**Cost.** A host can no longer put fragments into an observer's own log through the API.

**Tests.** `observer_takes_hosts_block.py`.
