# 9820: a seat that was long empty gives a burst of gaps

Status: open

Found by a model that read the code.

**Trigger.** With several seats, one has had no block for a long time. Then a block names a parent in that seat, which the node never gets. A hostile leader can arrange that.

**How it shows.** A minute later, each empty slot of that seat gets a `gap` of its own, all in one tick. That is 1,200 for each minute at 50 ms, and up to about 65,000. Live ranges wait behind them. No answer is wrong.

**Cause.** The missing block's ancestors may be in any of those slots, and a gap can't span the other seats' blocks.

**A fix to try.** Release a debt's gaps through the sequencer's backlog.
