# 12601: the commands that read a folder lack its leaders and seats

Status: fixed

Found by models testing a chain of one's own, and several proposers.

**How it showed.** `log verify` checked no signature on a chain from `chain new`. `slot` called a missed block skipped, by another seat's link, on a node that had its seats from a flag or an upstream.

**Cause.** The commands knew only the config. Bug 10401 had given them `rotation`, but `log verify` worked that out only around the present, so blocks of over six days ago, or 67 minutes with 16 seats at 50 ms, stayed unchecked.

**Fix.** `log verify` works out the rotation around every slot that the log has. A node with several seats notes them in the file `seats`, which the commands read.

**Tests.** `log_verify_knows_the_rotation_of_blocks_that_are_weeks_old` and `slot_knows_the_seats_that_the_node_had_from_a_flag`.

**What is left.** `proof verify` and `replay` read no folder, and still need `--schedule`.
