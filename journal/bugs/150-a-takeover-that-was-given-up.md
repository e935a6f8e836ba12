# 150: a spare that gave way long ago takes the identity at its next start

Status: fixed

Found by a model testing the fixes of [the rank](../the-rank-of-a-node.md), before any release had them.

## How it showed

A node had once taken over, had the member's key in its config, and now ran as a spare. The member had no stored takeover: it had been moved on 0.5.0, restored from an older copy, or had lost its disk.
At the spare's next start or upgrade, the member stepped down for good. If the spare's TCP port was closed, the key was left with no member.

## Cause

A node that gave way dropped the sealed key, and kept the takeover's number. That was harmless in 0.5.0, where a joining node claimed no takeover. The fix of bug 73 made it claim the number from the start.

## Fix

A node that gives way stores the number 0.

A file of 0.5.0 with no sealed key can't show whether its node gave way. Its number counts only once most peers follow the node, as in 0.5.0, and the file is rewritten only when the node has a role.
Treating such a folder as new was rejected, since an old primary would then inherit a later takeover.

A plain move back, away from a node that took over and was then only stopped, is still a stand-in. "Move a node" now has the step for it. See also [156](156-stands-in-is-forgotten.md).

## Tests

`a_node_that_gave_way_does_not_win_again_with_its_old_takeover` and `a_takeover_that_an_earlier_release_stored_counts_only_once_peers_follow`, both seen to fail without the fix.
The seeded tests' model of a data folder now drops the number too.

On real processes, the tester's six cases passed once each: four upgrades from 0.5.0, a restored folder and a lost disk. So did five mixes with 0.5.0.

## Cost

At its first start after an upgrade from 0.5.0, a node with such a file has no more rank than it had there. No format or protocol changes.
