# 9610: commands that wait together get one slot

Status: fixed

Found by a model that tested `keelway submit`.

**How it showed.** Of four `submit --next` with one key, three failed with "begun with other bytes". With equal files, several printed the same block and exited with 0.

**Cause.** `MayLead` reserves nothing, so all got the same turn.

**Fix.** Each such command locks the key file until it is done.

**Test.** `submits_that_wait_together_each_get_a_slot_of_their_own`.
