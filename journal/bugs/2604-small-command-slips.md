# 2604: a reload skips `spares`, `status` blames the validator, and a secret is printed

Status: fixed

Found by a model testing the commands.

**How it showed.** Once the config had `entrypoint` in place of `peers`, a reload neither applied `spares` nor named it. An observer whose upstream was down said that the validator had not set the tip. `--rpc URL URL` printed the second URL with its secret.

**Cause.** `spares` and `primary` counted as reloaded even when the cluster's settings were skipped. The finding excused only an RPC. The parser's errors hid only keys.

**Fix.** Those two settings count as reloaded on the same condition as `peers`. The finding is left out if an upstream moves the tip. A parser's error shows only the scheme of a URL.

**Tests.** `a_reload_names_a_replaced_token_and_spares_that_it_leaves_out`, `a_silent_upstream_is_not_blamed_on_the_validator`, `a_url_that_the_parser_refuses_is_not_quoted`, and `small_command_slips.py`.
