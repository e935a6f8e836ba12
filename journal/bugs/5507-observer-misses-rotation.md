# 5507: an observer that misses its upstream's rotation gets no block again

Status: limit

Found by a model testing the operator's tools.

**How it shows.** Without a peer list, an observer restarts or is cut off while its upstream runs `set-identity`. It then refuses the new key until its operator corrects `upstream`.

**Cause.** Only the old key can name a further one, and it does so only on a connection that is open at the switch.

**What we tried.** At a switch to a member's key, the old key signed the new one, and the node kept the last eight such signatures in a file. An observer that found another key at its upstream's last address asked for them, and followed if they led there from a key that it last knew. That passed `observer_misses_rotation.py`. The code is in "Drop outdated stored keys, sign a node's next key, and trim only for the log's disk", and "Take out the signed changes of key, which could be replayed" removed it.

**Why it failed.**

- A signature had no date, and nothing could revoke it. So a key that had been given up could be trusted again, and the observer emitted forged blocks: [bug 5511](5511-observer-trusts-key-given-up.md). That is worse than an observer that stops.
- Only the node that switched had the signatures, and only the last address was asked. An observer still missed a rotation that followed a failover, or whose signature a full disk had lost.

We also first checked each signature under the observer's chain version, which one with an empty folder does not know yet. `wipe=1` showed that.

**What a fix needs.** The observer must be able to tell that a change of key is the latest. Numbering the changes would do for one that saw the later change, but not for one that was away or has lost its folder. None of that was built.

**Tests.** `observer_misses_rotation.py`, and `observer_misses_rotation_still.py` for a rotation after a failover.
