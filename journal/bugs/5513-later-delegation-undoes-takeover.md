# 5513: a restart under a later delegation undoes a takeover with the validator's key

Status: fixed

Found by a model testing the fix of [bug 5501](5501-stored-key-outranks-delegation.md), which caused it.

**How it shows.** A spare takes over with the validator's own key, gets a renewed delegation to its dead primary's key, and restarts. It is then a spare and gets no block, which breaks V6. Before that fix it stayed the member. `status` [warns of it](5512-safe-restart-loses-takeover.md), but a crash does not ask.

**Cause.** A start erases a stored key that has signed a later delegation.

**Why no rule can choose.** The folder and config are the same as in bug 5501, where the delegate runs. A start with the key would end the delegation for good, and have peers refuse a healthy primary. To tell the two apart, the node would have to start as a spare and promote itself if no delegate answered, and a running spare never does that. Stakes are the same in both cases. We also considered keeping the key if the node had seen the delegation while it was the member, but the delegate may take the place while that node is down.

**Fix.** The start does not choose. It is refused, erases nothing, names the file and the setting, and says how to keep either. The same holds for the other contradiction, an `identity` that can't unseal the stored key. That used to log an error and start as a spare.

**Cost.** Such a node stays down until its operator acts, and `status` warns of that beforehand. A promoted spare that moves to a delegation needs one more step, which is to delete the file.

**Tests.** `a_start_whose_settings_contradict_its_takeover_is_refused_and_erases_nothing`, and `safe_restart_loses_takeover.py kept=1`.
