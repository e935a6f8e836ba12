# 13102: a remote validator with a long list can't make a large block

Status: fixed

Found by a model that recorded clients' requests under faults.

**How it showed.** A validator followed over TLS with 28,000 entries. Each try at a block of 20 MB ended with `busy`, until its deadline.

**Cause.** One address had 12 MiB. A list takes up to 6 of them, and a block up to 8.

**Fix.** The host has 8 MiB more, which only its requests and blocks can take. A block no longer counts against its address's share, since a call that stalls is ended.

**Cost.** `api-listen` takes 68 MiB of `memory-limit`, where it took 60. Several large blocks at once can still get `busy`, and begin again.

**Test.** `a_follower_of_either_role_can_resume_with_the_longest_list`.
