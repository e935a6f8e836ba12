# 12506: a hung signer, or a frozen node, holds a call for ever

Status: fixed

Found by two models, which tested the clients and tried faults from public reports.

**How it showed.** One `sign` never returned, and `produce` in Python and TypeScript then outlasted its limit. Rust's `set_root` and `produce` waited for a frozen node for ever.

**Cause.** The first two had only gRPC's deadline. Rust had a keep-alive only for remote nodes, and counted its minute from a first failure.

**Fix.** In all three, `produce` as a whole has a deadline, and so do `status`, `set_root`, `set_tip`, `set_epoch` and `may_lead`. Rust signs on a blocking thread, so that its timer can fire.

**Cost.** Each reply with roots costs the Rust client a switch of threads. Its `produce_stream` must end within a minute. Python still reads an iterable of batches on the caller's thread, so it can't interrupt one that blocks.

**Tests.** `gives_up_a_block_whose_signer_hangs` and `gives_up_a_call_to_a_frozen_node`, for each client.
