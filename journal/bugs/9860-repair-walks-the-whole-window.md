# 9860: each step of repair walks the whole window

Status: open

**Trigger.** A node has peers, and its window has many thousands of slots, as with 16 seats at 50 ms.

**How it shows.** With a full window, a member takes about 0.8 cores at any load. A lost fragment is asked for up to 50 ms later than with one seat. A wiped node needed 3.3 s for 11,500 small blocks, and 12.9 s for a full window of larger ones, in one run each. On busy cores it takes far longer.

**Cause.** `View::of` and `LocalLog::complete` build a view of every slot for each step, and the ledger's thread does the first part. While a node catches up, each step also walks every partner's offers.

**What was tried.** See [consumers and peers with several seats](../consumers-with-seats.md#repair).

**A fix to try.** Keep the view between steps, and read again only the slots of which the log has a new record, a trim, a refusal or a torn set.
