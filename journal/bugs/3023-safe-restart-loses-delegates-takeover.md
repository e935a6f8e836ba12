# 3023: `status` calls a restart safe that loses a delegate's takeover

Status: fixed

Found by a model testing the changes since 6c29d806.

**Trigger.** A spare has taken over with a delegate's key. Its `delegation` file is then replaced by one to another key, or the setting is taken out.

**How it showed.** `status` named no risk. After the restart the node was a spare, and the validator had no member.

**Cause.** Without its delegation the stored key is no member's, so a start rightly drops it. Nothing compared the config's delegation with that key.

**Fix.** A node with a stored takeover already reads its config each second, for the key under which to seal it. It now reads the delegation too, and `status` names the risk while that is missing, bad, or between other keys.

**A wrong guess.** The report blamed the checks of a reload. A check there would have missed an edit with no reload, which is the case that was shown.

**Cost.** A spare or a node that has taken over reads one more small file each second, and checks its signature.

**Tests.** `a_restart_is_not_safe_while_the_config_lacks_the_delegation_of_a_takeover`, and `safe_restart_loses_delegates_takeover.py`.
