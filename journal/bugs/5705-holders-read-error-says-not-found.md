# 5705: a holder's passing read error makes peers say `not_found`

Status: open

Found by a model testing earlier fixes.

**How it showed.** The only holder of a block got EIO on its reads, or had no descriptor for the segment. Its peer's fetch and History said `not_found` within 0.1 s, and gave the block once the fault was over.

**Cause.** `LocalLog::chain` turns an error into an empty list of sets, which means that the log lacks them.

**What is fixed.** For a lack of descriptors, the holder answers "catching up", once it has asked its spares and done its lookup.

**What is left.** That did not help `how=eio`, since the log takes EIO for a bad sector, and reports it as damage. Nor does it help when a segment can't be opened, which may last for good (bug 6103), or on a spare without descriptors. We guess that such a spare counts as unreachable.

**A fix left to try.** Have the log tell EIO from a wrong checksum, and answer so for the first 20 s of a run of them. A bad sector gives EIO for good, and must make no observer say `busy` for ever.

**Tests.** `holders_read_error_says_not_found.py`, with `how=eio` and `how=files`, `unopened_segment_says_not_found.py` and `spare_without_descriptors.py`.
