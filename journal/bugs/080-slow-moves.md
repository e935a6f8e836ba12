# 80: peers take 6 s to leave a hung node, and a move in a large cluster takes as long

Status: fixed

Found by a model testing the relay and moves.

## How it showed

The old process was stopped by SIGSTOP, so its kernel still took connections. All peers had followed the new node only after 6.2 s.

## Cause

A peer waited 3 s for the old address's greeting: first the eight voters, and then the rest.

## Fix

A peer gives a challenged member 0.6 s and four round trips, as measured by the connection itself.

That alone would let a second node replace a member that stalls for a second. So the move and the election are apart: peers follow early, but the new node says `member` only
once the old address has had the full 3 s. If the old node answers in that time, the new one gives way, and the old one greets everyone.

## Tests

`peers_leave_a_node_that_hangs_within_two_seconds` and `a_second_node_takes_nothing_from_a_member_that_stalls_for_a_moment`, in virtual time. Each was seen to fail with its rule removed.

On real processes, `hung_node_delays_move` passed three times in a row.

## A large cluster

[Records](../records.md) fixed this part: all of 2,500 members follow within 2 s, and `all_peers_of_a_large_cluster_follow_a_move_within_two_seconds` passes. Peers of 0.6.0 are still greeted. Before that:

- A moved node greets 128 peers at a time, so in virtual time the last of 2,500 follows after 8 s. Each follows within 2 s of its own greeting. More at once
  [swamped the moved node](../handshakes-in-a-large-cluster.md).
  `all_peers_of_a_large_cluster_follow_a_move_within_two_seconds` showed it: with round trips of up to 200 ms, 2,349 peers have not followed 2 s after the start.
- A member that keeps moving makes each peer build routes up to eight times a second. Its own part, a new placement among 2,500 members, takes 0.12 ms. The whole was not measured on real nodes. Moves by note are published together, at most every 50 ms, however many members make them.

Two fixes of the first part were tried in that test:

| Greetings at a time | Peers that have not followed after 2 s | All have after |
| --- | --- | --- |
| Up to 128 | 2,349 | 8 s |
| From 128, one more for each quick greeting | 2,247 | 3.5 s |
| All at once | 559 | 2.5 s |

Neither reaches 2 s, because the node must first hear from its voters that it has moved, which takes about 1 s. Greeting everyone before that would make each plain restart cost 2,500 handshakes.
The test has no CPU and no limit on descriptors, and both are what failed on real machines. So neither was kept. The second is worth a run on a fleet.

## Cost

After a move from an address that drops packets, the node says `member` 0.6 s later than before. Fragments come as early as before.
