# 8206: a spare whose primary died blames its own network

Status: fixed

Found by a model that ran a chain from the manual.

**How it shows.** The primary freezes while the other members are healthy. The spare's `status` says to check this machine's network. After the takeover, it lists its own address as a failing peer.

**Cause.** The finding `cut_off` counted the listed members, of which a spare calls only its primary. And the record of that primary's failures is kept under the member's key, which after the takeover leads to the node itself.

**Fix.** A spare's `cut_off` names its primary, and a node reports no record under its own name.

**Test.** `spare_of_dead_primary_status.py`.
