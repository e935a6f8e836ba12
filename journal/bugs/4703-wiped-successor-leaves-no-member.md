# 4703: a key has no member once its promoted spare loses its folder

Status: limit

Found by a model testing the operator's tools.

**How it showed.** A spare took over, and the old primary ran on. The new member, whose config still named its own key, was started on an empty folder, or on a copy from before the takeover. Both stayed spares. Without a list, the wiped node followed its own address and was never ready. With one, its `status` exited with 0. The old primary said `not_fed`, and blamed other spares or the firewall.

Without a list, the wiped node also took its host's blocks with Ok, and they reached no member. That is [bug 7201](7201-stranded-spare-takes-block.md).

**Cause.** The wiped node has lost the member's key. The old primary has it, but has given way for good.

**Why an operator is needed.** Two promises conflict here: each key has one member once faults end, and a running spare never promotes itself. The only node with the key is a running spare, so no design keeps both.

We considered letting the old primary stand in once its successor's address proves another key. But it sees just the same if the successor has moved with its folder and is cut off, and a new spare has its address. Two validators would then be told that they are the member, and could sign twice. A missing member costs relay duty and latency. Without a list, it also costs the slots that the validator leads on the wiped node, which refuses them. Signing twice is worse, so we keep the second promise.

**What is fixed.** A spare that no member has answered for 5 s sets `lacks_member`, and `status` fails with `no_member`, which says to run `set-identity` on one node. Without a list, a spare whose member is recorded at its own address takes a [detour](4704-spare-behind-primarys-nat.md) to the old primary, if that is among its entrypoints. So it catches up, and needs no `--force`.

That node used to be ready while it refused its host's blocks, which was a wrong answer. `/ready` now fails by the same test that refuses them. What is left open is the need for an operator, which is a limit.

**Cost.** `status` on a spare exits with 1 while its member is down, even if it gets its blocks.

**Tests.** `wiped_successor_leaves_no_member.py` shows what is left, and with `operator=1` what is fixed. So do `a_wiped_successor_follows_the_old_primary_and_both_say_that_they_lack_a_member` and `a_spare_without_a_member_is_told_that_and_not_to_check_its_firewall`.
