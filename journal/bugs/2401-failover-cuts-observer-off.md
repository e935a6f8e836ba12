# 2401: after its upstream's failover, an observer can repair nothing

Status: fixed

Found by a model testing observers.

**How it showed.** An observer named a member and its spare. The spare took the key over and went on feeding it, but each call for repair failed with `it has the identity X, not Y`. Bug 2405 is the same after a failover and back: History left out what the member held.

**Cause.** The key was taken once, at the handshake, and the connection outlived the change.

**Fix.** Version 0.7.0 had the fix already: the observer asks for the upstream's trail each second, and calls anew if that begins with another key. But it did so in a way that cut released nodes off ([bug 3101](3101-upstream-protocol-changed-in-place.md)).

**Test.** `a_named_upstream_is_followed_to_its_next_keys_with_or_without_a_restart`, `failover_cuts_observer_off.py` and `failback_hides_upstream.py`.

The upstream needs 0.7.0 too.
