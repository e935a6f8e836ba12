# 4701: a deleted schedule file's leaders still outrank the RPC's

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** A wrong file for the next epoch was loaded, taken away before that epoch, and the node reloaded. The reload exited with 0. The node then lost 20 of 20 true blocks, and delivered one that the wrong key signed.

**Cause.** A reload keeps the unexpired leaders of a deleted file, so that a slip costs no block. It kept them at the rank of files, which is the highest. The fix of [360](360-deleted-schedule-stays-loaded.md) had dealt only with expired slots.

**Fix.** Such leaders go into a layer of their own, below all others. So wherever a start would have a leader, the node has that one. A new file overrules them too, which used to need a restart.

**Not chosen.** Dropping them where the RPC has the slot at the reload would miss an epoch that comes later.

**Cost.** If the file corrected a wrong RPC, that RPC's leaders are back at the reload, where they used to be back at the next start.

**Tests.** `a_deleted_files_leaders_give_way_to_an_epochs_whichever_came_first`, and `reload_keeps_deleted_schedule.py`.
