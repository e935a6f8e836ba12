# 280: `doctor` passes a log that `run` refuses

Status: fixed

**Found by** a model reading the operator's tools.

**How it showed.** With one bit flipped in the newest segment's checkpoint, `doctor` said that the log opens, and `run` exited.

**Cause.** `doctor` only opened the log's files. A start also reads the newest checkpoint and the window's records.

**Fix.** It calls `Ledger::check`, as `log verify` does.

**Test.** `doctor_fails_a_folder_or_a_socket_that_a_start_refuses` has such a folder now, and failed before the fix.

**Cost.** `doctor` reads the indexes of the window's segments.
