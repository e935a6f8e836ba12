# 4710: a replaced node can displace its heir just after that one's restart

Status: open

Found by `a_node_on_a_new_folder_replaces_a_dead_takeover_for_good`. On a busy machine it failed in 2 of 240 runs, both before and after the fixes of bugs 4701 to 4709.

**Trigger.** A node that had taken a key over stops. Another inherits the takeover on a new folder, and restarts at once. The first is started as soon as the heir says `member` again.

**How it shows.** The first should become a spare. Both say `member` for about half a second, and then the heir gives way. Both folders had the same takeover.

**Cause.** Not found. The heir gives way only at its next round, so the first seems to win its vote without being told of the heir. One guess is a peer's check that heard nothing of the heir during its restart, and ends once the first answers. Another is that peers still hold the heir's takeover from before it inherited.

**Test.** `restarted_node_displaces_heir.py` showed it in 3 of 14 runs of a debug build, and its control in none of 14. An earlier release build showed it in none of 14.
