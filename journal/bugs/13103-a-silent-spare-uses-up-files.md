# 13103: a dead spare makes a validator run out of files

Status: fixed

Found by a model that recorded clients' requests under faults.

**How it showed.** A Python validator led 6 of 16 seats at 50 ms, and its spare lost power. It had 1,024 open files after 15 s, and lost slots at its healthy member.

**Cause.** Each turn asked every node, and left the other nodes' `MayLead` open, for 11 s if one was silent. TypeScript did the same.

**Fix.** A leader has one such wait open at each node. Cancelling the others, as Rust does, would cost these libraries a new channel for each turn.

**Test.** `keeps_few_connections_to_a_silent_node`, for each client.
