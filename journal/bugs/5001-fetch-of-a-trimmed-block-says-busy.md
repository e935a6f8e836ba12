# 5001: a fetch says `busy` for a block that nobody has any more

Status: fixed

Found by the audit's check `fetch`, in `load-wipes`, `big-blocks` and `sized-log`.

**How it showed.** A caller read the log's oldest block slowly, and the trim passed it. The call ended with `busy`, which asks for a retry. That then got `not_found`.

**Cause.** The second pass over a block threw away the report of its search, so it could not tell a block that is gone from a holder that is silent.

**Fix.** It judges that report as the first pass does. History and `Follow` still end with `busy`, since they have more to give, and a new call names the gap.

**Cost.** `not_found` can now follow some parts of a block.

**What failed.** We first loosened the audit's check (a26c5bec), and took that back. The first fix also wanted no peer to have stalled, and so still said `busy` beside one that had just caught up.

**Test.** `fetch_of_trimmed_block_says_busy.py`.
