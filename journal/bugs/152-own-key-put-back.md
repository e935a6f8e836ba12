# 152: a confirmed takeover is lost if the config gets the spare's own key back

Status: fixed

Found by a model testing the fixes of [the rank](../the-rank-of-a-node.md), before any release had them.

## How it showed

In both cases the node's next start was as a spare, and the key had no member.

- A promoted spare's `identity` named the member's key for 3 s, and was put back. 0.5.0 did not have this.
- A node started with the member's key, got its own key back in the config, and took over later with no restart between. 0.5.0 had this too.

## Cause

The node read its config only while the data folder held a sealed key. So it went on believing that the next start would have the member's key, and sealed nothing.

## Fix

A spare reads its config every second, and so does any node once after `set-identity`. A node that has dropped a seal keeps it in memory and goes on reading. It stores the seal again if the config names the key that opens it.

Sealing under whatever key comes next was rejected. A member that had once failed back could then no longer change its key by an edit and a restart.
Reading the config within `set-identity` was rejected too, because a slow disk must not hold up a failover.

## Tests

`a_takeover_outlasts_a_config_that_gets_the_spares_own_key_back`, seen to fail without the fix.

On real processes, the tester's three cases passed once each.

The random run that found the second case still ends with no member. Its rig changes the keypair file only while the node is stopped, so the node never sees a key to seal under.
That stays: a node whose config names the member's key stores no secret, and starts with whatever key it is given next. docs/moving.md says so.

## Cost

A spare reads its config and its keypair file once a second. If `identity` was edited within a second before the command, or on a node that was no spare, the seal is stored up to a second after the answer.
