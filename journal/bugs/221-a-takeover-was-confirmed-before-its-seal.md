# 221: a takeover was confirmed up to a second before its key was sealed

Status: fixed

**Found by** a model reading the fixes of the takeover's file.

**Trigger.** The config's `identity` is changed, `set-identity` is run before the node has read that, and the node crashes within a second.

**Cause.** The key was sealed under the configured key as the node last knew it, or not at all if that was the member's. The node put that right at its next read of the config, but had confirmed the takeover already.

**Fix.** A takeover makes the node read the config at once, and is confirmed only once the result is durable. The switch itself does not wait.

**Test.** `a_takeover_outlasts_a_config_that_gets_the_spares_own_key_back` no longer waits for the seal.

**Cost.** If the config's disk hangs, the command says after 3 s that the takeover is in force but not stored.
