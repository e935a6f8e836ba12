# 77: a passed-through connection pins a member to its old address

Status: fixed

Found by a model testing the relay and moves.

## How it showed

A member moved, and whoever had its old address passed TCP on to the new one. Peers never followed, and every set came by repair.

## Cause

Any answer at the known address counted as "the member is still there". The moved node also took the vote for its own, since it reached itself there.

## Fix

If one node answers at both addresses, and at the old one names the new one, peers follow. The node itself goes on asking until they have.

Requiring that the old address be named was the first idea. A node behind a NAT names its private address, so it would have needed `advertise`.

## Test

`peers_leave_an_old_address_that_passes_connections_on`, seen to fail without the fix.

On real processes, `pass_through_pins_old_address` passed three times in a row.

## Cost

A node behind a load balancer that peers can also reach directly is now followed to its own address, unless `advertise` names the balancer's.
