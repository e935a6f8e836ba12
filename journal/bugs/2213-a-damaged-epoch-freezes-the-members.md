# 2213: one bad byte in an epoch's file freezes a running node's members

Status: fixed

Found by a model testing joining.

**How it showed.** `damaged_epoch_freezes_members.py`. While that file was among the four that it reads, the node took no later stakes, and told a staked validator that it knew of no stake for it.

**Cause.** The four files were read as a whole, and one error kept all the old stakes.

**Fix.** Each epoch is read by itself. A damaged one keeps the weights that were read before, or else goes by its leaders' counts of slots. `status` names the file, and the node asks its RPC for that epoch again. A host mends it as in [bug 2207](2207-set-epoch-says-ok-for-a-damaged-file.md).

**Tests.** `a_damaged_epoch_is_named_keeps_no_later_one_from_counting_and_is_mended_by_the_rpc`, and the script.
