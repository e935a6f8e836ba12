# 4708: an embedded node starts on a config without `chain-version`

Status: fixed

Found by a model reading the code.

**How it showed.** `keelway run` refused the file. With `Settings::from_file`, the node started, and made a log for the chain version 0, which no fragment of its chain has.

**Cause.** Only the reader of flags checked that the setting was given.

**Fix.** `from_file` notes that it is left out. A start refuses that, unless the host has set a version since, or an RPC or an upstream gives one.

**Not chosen.** Refusing in `from_file` would break hosts that fill in settings afterwards. `genesis-unix-ms` stays optional there, since a host that sets the tip needs none.

**Cost.** A chain whose version is 0 must say so in the file.

**Tests.** `an_embedded_node_does_not_start_on_a_file_without_a_chain_version`, and `embedded_without_chain_version.py`.
