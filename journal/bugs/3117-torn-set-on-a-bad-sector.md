# 3117: a torn set on an unreadable sector keeps its block from followers

Status: open

Found by a model testing the log.

**How it showed.** A power cut tore a member's set, and every later read of that sector failed. Both peers had the block. The member was not ready after 21 s, in three runs of three. In a longer run it was ready by 76 s, and its follower got `missing`. With a sound sector it takes 1 s.

**Cause.** By the code, a write-back first reads the set's whole place, and gives up if any block is unreadable. The search for an ancestor still takes the slot for one that the log can mend, so it hands the fetched block to the log and not to the follower.

**Fix to try.** Only the first and last block hold other records, so a write-back can overwrite the others unread. While one keeps failing, the follower should get the block unlogged, and catching up should not wait for it.

**Script.** `torn_write_back_fails_once.py nodes=3 how=bad window=8 patience=20`.
