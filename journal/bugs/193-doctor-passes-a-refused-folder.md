# 193: `doctor` passes four set-ups that `run` refuses

Status: fixed

Found by a model testing the operator's tools: a log of another chain version, a damaged `log/identity`, a `data-dir` that is a link to a disk that is not mounted, and an `api-socket` with a name of 120 bytes.

**Cause.** `doctor` shared the checks of the settings with `run`, but never opened the log. It took a link to nowhere for a folder that is yet to be made. Only `bind` knew the longest name.

**Fix.** `doctor` opens the log for reading, by the same recovery and the same check of the chain. The link counts as existing, so the checks of the disk fail on it. Both commands refuse a name that can't fit.
A name of 89 to 91 bytes fits only while the process has few files open, and is left to `bind`.

**Test.** `doctor_fails_a_folder_or_a_socket_that_a_start_refuses` runs both commands on each. It was not run without the fix; the finder's script was, and now passes.
