# 3017: after `log reset`, an observer whose upstream has failed over never starts

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** The first start called the dead address for ever.

**Cause.** It asked for the chain only at the addresses in the setting.

**Fix.** It also asks where `upstream-moves` has each upstream.

**Test.** `an_observer_without_a_log_asks_its_upstream_where_it_was_last`, and `reset_observer_forgets_move.py`.
