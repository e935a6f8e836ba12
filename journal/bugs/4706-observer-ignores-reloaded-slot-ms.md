# 4706: an observer's reload neither applies `slot-ms` nor names it

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** `slot-ms` was added or taken out, and the observer reloaded. The reload exited with 0, and the old length stayed.

**Cause.** The settings of the start decided for good whether an upstream gives the lengths.

**Fix.** A reload changes [who gives them](4702-reload-undoes-hosts-lengths.md). The node keeps its upstreams' lengths even while they are overruled, so they are in force as soon as the setting goes.

**Cost.** An observer with its own `slot-ms` also writes the small file of its upstreams' lengths, when those change.

**Tests.** `a_reload_takes_the_slot_length_from_the_upstream_and_gives_it_back`, and `observer_ignores_reloaded_slot_ms.py`.
