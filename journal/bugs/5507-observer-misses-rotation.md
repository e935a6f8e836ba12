# 5507: an observer that misses its upstream's rotation gets no block again

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** Without a peer list, an observer restarted or was cut off while its upstream ran `set-identity`. It then refused the new key for ever.

**Cause.** Only the old key can name a further one, and it did so only on a connection that was open at the switch.

**Fix.** At a switch to a member's key, the old key signs the new one. The node keeps the last eight of those in the file `succession`. An observer that finds another key at its upstream's last address, and the old key nowhere else, asks for them in a call of its own.

**Why it is safe.** Whoever has the old key could name a further one before, too. A delegate signs none, because of [bug 975](975-delegate-names-a-further-key.md). A node that gives the member's key back signs none, so that observers go on looking for the member. The signatures count only from the keys that the observer last knew, so they don't bring back one that it has left behind.

**Cost.** `set-identity` takes one more signature and a small write in the background. An observer makes one more call each time that it meets a wrong key. One with an empty folder trusts every key in the chain, as it does the named one, so a leaked key still calls for a new `upstream`.

**What is left.** Only the node that switched has the signatures. If it loses its folder, or ran an older release, or got its new key only by a restart, the observer's operator must correct `upstream`. `status` now names that check.

**What failed.** We first checked each signature under the observer's chain version, which one with an empty folder does not know yet. `wipe=1` showed that.

**Tests.** Those of `succession.rs` in `keelway-peers`, and `observer_misses_rotation.py`.
