# 10401: `log verify` checks no signature on a chain from `keelway chain new`

Status: fixed

Found by a model that planted faults in order to write the manual's page on recovery.

**How it showed.** `keelway log verify --config` checked only checksums, and asked for a `--schedule` that such a chain does not have. `keelway slot` said that a recent slot's leader was not known.

**Cause.** Both took leaders from schedule files and stored epochs, and ignored the setting `rotation`.

**Fix.** They work the rotation out as the node does, below all other sources. `slot` does so around its slot, and `log verify` around the clock's slot. Sets that are over 1,296,000 slots older still get only their checksums checked, and the command says so.

**Test.** `the_commands_that_read_a_data_folder_know_the_leaders_of_a_rotation`.
