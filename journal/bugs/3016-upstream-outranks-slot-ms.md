# 3016: `--slot-ms 400` loses to an upstream's length

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** With 401 the setting won, and with 400 the upstream did.

**Cause.** The default value stood for "not given".

**Fix.** A flag or a line that gives the default pins it, as for the settings that follow the slot length.

**Test.** `a_slot_length_in_the_config_outranks_an_upstreams_even_if_it_is_the_default`, and `upstream_outranks_slot_ms.py`.
