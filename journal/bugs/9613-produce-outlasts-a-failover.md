# 9613: a validator does not lead for a minute after a failover

Status: fixed

Found by a model that tested validators under failovers.

**How it showed.** The member was killed in mid-block, and its spare took over at once. The validator, which named both nodes, led nothing until the old member was back.

**Cause.** `produce` kept to its node for a minute, and in Rust for ever if that hung. Only `next_turn` asked the others.

**Fix.** After 2 s, `produce` asks the other nodes for a later turn, and fails once one offers it. Silence alone still ends nothing.

**Test.** `a_block_at_a_hung_node_is_given_up_once_another_node_offers_a_turn`, and a case of `clients/check`.
