# 2602: a reload says nothing of a replaced token

Status: fixed

Found by a model testing the commands.

**How it showed.** The host's token file got a new token. The reload named no restart, and the old token went on working.

**Cause.** A reload compared only the settings, and the path had not changed.

**Fix.** The node keeps what the certificate, key and token files held at its start, and a reload names each that differs among the changes that need a restart. The old token works until then, as the manual says. To apply it at once would be a new feature, and would have to end that token's open calls too.

**Tests.** `a_reload_names_a_replaced_token_and_spares_that_it_leaves_out`, and `withdrawn_access_stays.py what=token`.
