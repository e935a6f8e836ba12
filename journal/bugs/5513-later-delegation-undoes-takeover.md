# 5513: a restart under a later delegation undoes a takeover with the validator's key

Status: open

Found by a model testing the fix of [bug 5501](5501-stored-key-outranks-delegation.md), which caused it.

**How it shows.** A spare takes over with the validator's own key, gets a renewed delegation to its dead primary's key, and restarts. It is then a spare and gets no block, which breaks V6. Before that fix it stayed the member. `status` [warns of it](5512-safe-restart-loses-takeover.md), but a crash does not ask.

**Cause.** A start erases a stored key that has signed a later delegation.

**Why it is open.** The folder and config are the same as in bug 5501, where the delegate runs. A start with the key would end the delegation for good, and have peers refuse a healthy primary, which is worse. To tell the two apart, the node would have to start as a spare and promote itself if no delegate answered, and a running spare never does that. No fix was built.

The rule that ended [bug 5516](5516-start-without-stake-undoes-takeover.md) goes by stake, and the stakes are the same in both cases. We also considered keeping the key if the node had seen the delegation while it was the member. But the delegate may take the place while that node is down, and its return would then be bug 5501 again.

**Test.** `safe_restart_loses_takeover.py kept=1`.
