# 2210: a leader that the RPC named wrongly stays in force

Status: fixed

Found by a model testing the journal's leads.

**How it showed.** `rpc_wrong_turns_stay.py`. For 3 s, the RPC named a wrong key for one of four leaders. A quarter of all blocks were lost, also after a restart.

**Cause.** The node asked for the leaders again only while no blocks came at all.

**Fix.** It also asks while blocks come: 4 s after a start, an epoch's turn or a correction, and then at waits that double up to 10 minutes. A timer does it, so forgers can cause no call. A leader who has signed one of the changed slots still stays.

**Tests.** `a_leader_that_was_named_wrongly_is_corrected_while_the_others_blocks_come`, and the script.

**Cost.** About 3 MB from each RPC every 10 minutes, and seven times that in an epoch's first 10.
