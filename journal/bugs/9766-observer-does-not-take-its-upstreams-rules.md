# 9766: an observer does not take its upstream's rules

Status: open

Found by a model that recorded a cluster with `--rpc` while leaders sent broken chains.

**How it shows.** The members have `rpc`, and so Solana's rules. An observer that sets no `rules` takes the chain's other settings from its upstream, but runs Keelway's. It abandons broken blocks, and its History passes over them with no gap. By the code, it also names the wrong parent after an `UpdateParent`. Nothing warns of the mismatch.

**Cause.** An upstream does not tell its rules, and the default depends only on the node's own `rpc`.

**Fix left to try.** Send the rules with the chain's settings, and refuse an upstream whose rules differ from an explicit setting.

**Until then.** Set `rules = "solana"` on the observer.
