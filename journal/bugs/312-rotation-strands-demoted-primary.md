# 312: rotation strands demoted primary

Status: fixed

**Found by** a model testing upgrades and the operator's tools, on real processes of 38d7eb0.

**Trigger.** A key is rotated while a spare has the member's old key.

**How it shows.** The spare ignores `primary`, and gets blocks only by repair, or none.

## The tester's record

- Trigger: after any failover the old primary is a spare with the member's key. Rotate the key by docs/moving.md's four steps; step 4 sets `primary` = NEW there, and `reload` exits 0.
- Got: `primary` is ignored, because the node's own (retired, `none@`) key is still listed. It gets every block by repair only; `status` says "spare, following" and blames a closed firewall.
Once the retired key's line goes (`peers import --update` drops it by itself), it gets no block at all. Control (spare with its own key) passes.
- Cause: peers/src/net/directory.rs `Membership::member` prefers the own key whenever it has a line; `State::has_spare` admits only the present key after the rotation.

## Fix

This bug, [313](313-lone-rotation-after-failover.md) and [314](314-rotation-shuts-out-inherited-spares.md) have one cause: the node took a new key for a new member.
Now two lines are one member's keys if they have no slot in common and share an address, listed or followed (`peers/src/net/rotation.rs`).

- A member admits its other keys as spares. One that has followed stays admitted when its line goes, as an inherited spare does. A retired key that no spare has is shut out with its line, since it may have leaked.
- A node whose own line has ended by the tip follows its `primary`, if that one's line goes on. While its key is listed it repairs from all peers, as a demoted primary does.
- A node that says `member` does so only once the primary answers. It may be the node that is yet to get the new key, with `primary` set early.

Deciding from the list alone, without the tip, was considered. It makes a spare of a member that restarts before the rotation's slot with `primary` set early.

## Tests

`a_spare_with_the_old_key_follows_the_new_one_after_restarts_and_without_its_line` and `a_member_with_a_retired_key_follows_its_primary_only_once_that_answers` failed before the fix.
`a_retired_key_that_no_spare_has_is_shut_out_with_its_line` guards the other side. The script `rotate_with_demoted_spare` passes on real processes.

## Cost

Whoever has the old key can follow the member while that key is listed, as before the rotation. After the line has gone and the member has restarted, `spares` must name such a spare.
