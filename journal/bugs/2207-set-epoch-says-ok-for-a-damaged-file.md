# 2207: `SetEpoch` says Ok for an epoch whose file is damaged or gone

Status: fixed

Found by a model testing epochs and the RPC.

**How it showed.** `damaged_epoch_not_mended.py`. A file was damaged or deleted while the node ran. The host gave the epoch again and got Ok, and after a restart the node refused every block.

**Cause.** A repeat was answered from memory.

**Fix.** A repeat reads the file, and writes it anew unless it holds that same epoch. A call that contradicts the epoch in memory is still refused. An epoch that is written anew also keeps the slot lengths that it had inherited from deleted ones.

**Tests.** `an_epoch_that_is_given_again_mends_its_file_while_the_node_runs` damages, deletes and swaps the file, and deletes the folder. And the script.

**Cost.** A repeated call reads about 1 MB.
