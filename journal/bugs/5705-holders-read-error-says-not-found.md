# 5705: a holder's passing read error makes peers say `not_found`

Status: open

Found by a model testing earlier fixes.

**How it showed.** The only holder of a block got EIO on its reads, or had no descriptor for the segment. Its peer's fetch and History said `not_found` within 0.1 s, and gave the block once the fault was over.

**Cause.** `LocalLog::chain` turns an error into an empty list of sets, which means that the log lacks them.

**A fix left to try.** Answer "catching up" for an error that may pass, as lists do, but only after spares and lookups have been asked. A bad sector gives EIO for good, so check that it makes no observer say `busy` for ever.

**Tried.** That answer for `OutOfFiles` and `Io` errors passed `how=files` twice, but failed `how=eio` twice. It is not on main.

**Tests.** `holders_read_error_says_not_found.py`, with `how=eio` and `how=files`.
