# 6103: one segment that a spare can't open hides all of its blocks

Status: fixed

Found by a model testing earlier fixes. The fix of bug 5705 caused it.

**How it showed.** After one fetch of a block in that segment, a peer's fetch and History said `not_found` of blocks in sound segments.

**Cause.** The spare answered "catching up" for any I/O error, even a lasting one. Its member repeats such a request until it is answered, and asks nothing else meanwhile.

**Fix.** Only a lack of room or of descriptors gives that answer. Any other error counts as damage again.

**Not tried.** To probe a silent spare with a list, and not with the failed request. Each new request for the bad block would then wait 8 s anew. So a spare is still left out for as long as it lacks descriptors.

**Tests.** `spare_with_one_unopened_segment.py`. `holders_read_error_says_not_found.py how=files` still passes.
