# 9766: an observer does not take its upstream's rules

Status: fixed

Found by a model that recorded a cluster with `--rpc` while leaders sent broken chains.

**How it showed.** The members have `rpc`, and so Solana's rules. An observer that sets no `rules` takes the chain's other settings from its upstream, but runs Keelway's. It abandons broken blocks, and its History passes over them with no gap. By the code, it also names the wrong parent after an `UpdateParent`. Nothing warns of the mismatch.

**Cause.** An upstream does not tell its rules, and the default depends only on the node's own `rpc`.

**Fix.** Version 3 of the upstream protocol has a question for the rules. An observer without `rules` or `rpc` asks a keyed upstream at its first start, and on each connection, and stores the answer. A log's rules can't change while it is open. So if the answer differs later, as when the upstream is upgraded from 0.7.0, the observer is unready until it is restarted, and `status` says so.

**Not chosen.** A further field in the welcome, which an observer of 0.7.0 refuses. To ask at every start, which would make a restart wait for an upstream that is down. To refuse an upstream whose rules differ, which would cost blocks in the middle of an upgrade.

**Test.** `an_observer_takes_its_upstreams_rules_and_is_unready_until_it_has_them`.
