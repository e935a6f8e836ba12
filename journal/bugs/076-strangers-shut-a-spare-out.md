# 76: strangers with no key cut a spare off, or keep it from finding its primary

Status: fixed

Found by a model testing the relay and moves.

## How it showed

- 2,000 bare connections a second to a primary, each from a fresh address: the spare's lease lapsed, and after a restart it never got ready.
- One unlisted key greeted each member 50 times a second as a spare of a moved member: the real spare followed after up to 26 s.

## Cause

A spare shared the strangers' lane for handshakes, and was its heaviest user. And all callers shared one turn for the question "is this key your spare?".

## Fix

An address at which a spare follows, or last did, is in the members' lane. The data folder keeps it across the primary's restarts. Strangers' IPv6 addresses count by their /64.

A member tells its peers the first 8 bytes of its spares' keys. Such a key has a turn of its own, and the primary is still asked, so a spare that was removed learns nothing.
Pacing by address was the first idea, but a stranger with many addresses would still have used up any total.

Before a handshake a node can't know a key. So a spare at an address that the node has never seen still competes with a flood: at its first start, and when it asks other members the way.

## Tests

`a_flood_from_fresh_addresses_keeps_no_spare_out`, `the_addresses_of_one_ipv6_network_count_as_one` and `a_stranger_that_poses_as_a_spare_does_not_keep_the_real_one_from_its_primary`.
Each was seen to fail with its defence removed.

On real processes, `flood_shuts_out_spare` and `stranger_keeps_spare_lost` passed three times in a row.

## Cost

Eight bytes for each spare in a greeting.
