# 2402: an observer never calls a lost upstream again

Status: fixed

Found by a model testing observers.

**How it showed.** With its entrypoint dead, a cut of 4 s ended an observer's blocks for good, though three of its upstreams had places free.

**Cause.** Failed calls emptied the list of candidates, and only the entrypoint was put back.

**Fix.** The chooser keeps the last 16 upstreams whose connections ended. While it lacks upstreams it calls them again, after the usual rest and behind all new candidates, so dead ones delay no other.

**Test.** `a_lost_upstream_is_called_again_however_long_the_entrypoint_is_gone`, and `blip_forgets_upstreams.py` with a cut and with a pause.

The list is not stored, so a start still needs one of its entrypoints.
