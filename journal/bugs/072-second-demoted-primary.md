# 72: after a second failover, a block that only the demoted primary holds never spreads

Status: fixed

Found by a model testing the relay and moves.

## How it showed

A member failed over from A to B to C, and A ran on. B was cut off as it led. B then followed C and held the block, and 75 s later no other node had it.

## Cause

Followers were named by key. A and B both have the member's key, and the look-up always gave the lower address.

## Fix

A follower is known by its address. Repair tells peers apart by key, so it gets a hash of key and address as that follower's name, and the directory resolves it. Repair's core is unchanged.

The same loss had a second cause, found by reading: a fifth follower got no lease, and so was never asked. A member now knows 16 followers, and still feeds only the first four.

## Test

`a_block_spreads_from_any_of_the_followers_that_have_the_members_key`, with one and with four earlier followers. It was seen to fail without the fix.

On real processes, `second_demoted_primary_unasked` passed three times in a row.

## Cost

While a member lacks a past slot, it visits each follower every 3 s, and not only one for each key.
