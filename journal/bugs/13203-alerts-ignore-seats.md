# 13203: two alerts fire on a sound chain with several proposers

Status: fixed

Found by a model testing the operator's tools, under a real Prometheus.

**How it showed.** With 16 seats, `KeelwayLagging` fired for good, since the newest block is 15 slots past the round's first. `KeelwaySlotsExpiring` would fire at 0.3% of the slots, and not at 5%.

**Cause.** Both rules took a round's length for a slot's.

**Fix.** Both divide by `keelway_proposers`, or by one on a node that lacks that metric.

**Test.** "the rules about slots count a round's seats", in `monitoring/alerts.test.yml`.
