# 9860: each step of repair walks the whole window

Status: fixed

**Trigger.** A node has peers, and its window has many thousands of slots, as with 16 seats at 50 ms.

**How it shows.** With a full window, a member takes about 0.8 cores at any load. A lost fragment is asked for up to 50 ms later than with one seat. A wiped node needed 3.3 s for 11,500 small blocks, and 12.9 s for a full window of larger ones, in one run each. On busy cores it takes far longer.

**Cause.** `View::of` and `LocalLog::complete` build a view of every slot for each step, and the ledger's thread does the first part. While a node catches up, each step also walks every partner's offers.

**Fix.** Repair keeps its view between steps, and reads again only the slots that have changed. See [the design and its figures](../repair-follows-changes.md).

**Test.** At each step of each member, `keelway-sim` compares the kept view with one that is made anew.
