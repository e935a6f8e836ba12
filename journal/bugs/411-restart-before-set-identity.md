# 411: a restart before `set-identity` makes a spare of nobody

Status: fixed

**Found by** a model testing the latest fixes, on real processes of ae3b22f. A regression from the fix of [312](312-rotation-strands-demoted-primary.md), in no release.

**Trigger.** A member has `primary` set to its next key early, and restarts between the rotation's slot and `set-identity`.

**How it shows.** The only member of a list was unready in 6 of 6 runs. In 4 it also delivered nothing, and refused the new key without `--force`.

## Cause

In `leave_retired_key`, only a member waited for its primary to answer. A node that has just started is joining, so it left its key at once.

## Fix

A joining node waits for the answer too, unless its folder has an address for the primary. It asks without claiming its key.

The first attempt asked as a member does, and failed `a_spare_with_the_old_key_follows_the_new_one_after_restarts_and_without_its_line`.
The likely cause is that the claim moved the old key at the new member, so that the two keys no longer shared an address.

## Tests

`a_member_that_restarts_before_it_gets_its_new_key_stays_the_member` failed before the fix. The tester's script passes on real processes.

## Cost

A node with the old key that has never followed its primary, and starts while that is down, is that key's member until the primary answers.
