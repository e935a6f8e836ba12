# 5607: `submit_sets` says `busy` after part of the block has gone out

Status: fixed

Found by a model testing the clients.

**How it showed.** Beside 11 followers at `memory-limit = 176MiB`, a process had room for one request and not for three. `submit_sets` said `Busy`, which promises that nothing was taken, and the node had delivered 24 ranges.

**Cause.** The client gave up at the first `busy`, which its own open requests had caused. It turned only `Invalid` into `PartlyTaken`.

**Fix.** A request that finds the node busy is sent again once the others are answered, by itself. If that fails too, the answer is `PartlyTaken`, unless nothing was taken. A split `submit_fragments`, and a request that is repeated after a lost connection, had the same mistake.

**Cost.** On such a node, a request may be sent twice.

**Tests.** `submit_busy_takes_some.py`.
