# 2603: `doctor` misses a token that the packaged service can't see

Status: fixed

Found by a model testing the commands.

**How it showed.** `api-read-token-file` under `/home` got no finding, though a schedule there did.

**Cause.** `doctor` kept its own list of paths, which lacked the four `api-*-file` settings.

**Fix.** It takes the list by which the config's paths are resolved, `Settings::named_paths_mut`.

**Tests.** `doctor_names_a_hidden_token`, and `doctor_misses_hidden_token.py`.
