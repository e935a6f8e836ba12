# 333: a `tail` that a trim overtakes exits with the code for bad usage

Status: fixed

**Found by** a model checking a record of clients' requests.

**How it showed.** A running `tail` got `too_old`, and exited with 2. So did one that met a damaged log.

**Cause.** Only a refusal that waiting can cure gave 1.

**Fix.** `too_old` and `damaged_log` give 1 too, since the call was right.

**Test.** `a_client_that_fills_gaps_gets_what_its_node_has_trimmed` now checks the code of a real `tail`.
