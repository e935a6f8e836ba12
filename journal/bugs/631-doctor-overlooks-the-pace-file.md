# 631: `doctor` passes a `host-pace` that the node may not write

Status: fixed

**Found by** a model that read the fixes of bugs 501 and 508, before any release had them.

**How it showed.** `doctor` said that the user may write all of the node's files, though `host-pace` was read-only. A run as root can leave it so, and the node then can't store a new pace.

**Cause.** The check lists the files at the top of the data folder by name, and that file came later.

**Fix.** It is in the list. Checking every file there would also blame the operator's own.

**Test.** `doctor_names_a_pace_file_that_the_node_could_not_update` failed without the fix.
