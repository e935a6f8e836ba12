# 5512: `status` calls a restart safe that a later delegation makes lose the takeover

Status: fixed

Found by a model testing the fix of [bug 5501](5501-stored-key-outranks-delegation.md), which caused it.

**How it showed.** A delegated primary died, and its spare took over with the validator's key. The delegation was then renewed. `status` gave no warning, but a restart left the validator without a member, which breaks O23.

**Cause.** The start had a new reason to drop a stored key, and the check of a restart did not know it.

**Fix.** Both use one rule, which `status` applies to the delegation that the config names now. The loss itself is [bug 5513](5513-later-delegation-undoes-takeover.md).

**Cost.** None. The warning comes up to a second after the file changes, like the others about the config.

**Test.** `safe_restart_loses_takeover.py`. With `remedy=1`, a takeover with the delegate's key ends the warning and outlasts the restart.
