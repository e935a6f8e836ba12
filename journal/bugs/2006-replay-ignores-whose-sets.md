# 2006: `replay` accuses an honest leader, and writes another key's bytes

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** A replay into the folder of a node that had logged another key's block reported three equivocations. After a kill, it wrote that key's bytes as the slot's block.

**Cause.** `replay` opened its ledger, transcript and archive without the schedule.

**Fix.** It opens the ledger with `Ledger::start_at`, and a transcript can't be opened without signers. A slot of another key ends as `diverged`, and the leader's block comes as `late`.

**Tests.** `another_keys_block_in_the_log_gets_no_file_and_does_not_accuse_the_leader`, and `replay_ignores_whose_sets.py`.

**Cost.** One signature check for each set of an earlier run that is read again.
