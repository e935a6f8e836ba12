# 5501: a validator's key in `takeover` outranks its delegation

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** A spare had once taken over, and the operator later moved to a delegation. When that spare came back, or its folder was restored, it started with the validator's key and so ended the delegation. Peers refused the healthy primary, whose consumer lacked 39 of 40 blocks. A promoted spare that was itself made the delegate ended its own delegation.

**Cause.** A start preferred any stored key of a member to the config.

**Fix.** If the config's delegation is signed by the stored key, and is later than the takeover, the start is refused. 0.7.0 erased the key instead, which was [bug 5513](5513-later-delegation-undoes-takeover.md).

**Not chosen.** To erase the key whenever there is such a delegation is simpler. But `set-identity` with the validator's key ends the delegation on purpose, and a restart would then go back to one that peers refuse. So the two times decide, as they do at the peers.

**Cost.** It trusts the clocks. If the signing machine's is so slow that the delegation seems older than the takeover, the key stays. Peers take such a delegation for replaced anyway.

**Tests.** `a_start_whose_settings_contradict_its_takeover_is_refused_and_erases_nothing`, `restored_spare_ends_delegation.py`, `returning_spare_ends_delegation.py` and `takeover_outranks_delegation.py`. The last one's `back=1` guards against the simpler rule.

The first two begin their chain only after the set-up's restarts. With blocks from the start, and some 20 clusters on two cores, a restarted node had not caught up after 10 to 30 s, with or without this fix. We suspect that the peers' low-priority threads starve, but have not traced it.
