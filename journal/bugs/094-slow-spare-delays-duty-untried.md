# 94: one slow spare holds up relay duty

Status: fixed

Found by a model testing the relay and moves.

**Trigger.** A spare or `forward-to` address is behind a full link.

**How it showed.** The member's relay duty leaves about 30 ms late.

**Cause.** A round without duty has only that destination, so the uplink is taken to be full and the thread retries for up to 50 ms (relay/src/outlet.rs).

**Not taken.** Judging the uplink by recent destinations, which makes one send depend on how earlier ones fared.

**Fix.** A member waits only if a share was refused for two other members, or for its only one, and stops once only spares' and `forward-to` batches are left. A node without duty waits as before. The duty now leaves after 5 ms at p90 beside a slow spare, as on its neighbour.

**Test.** `neither_spares_nor_one_member_pass_for_a_full_uplink`.

**Cost.** If a member's own uplink is full, its spares lose the fragments that it refuses, and repair them.
