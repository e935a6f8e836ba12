# 30: trimmed ancestors get no event once a consumer's start falls

Status: fixed

**Found by** a model following leads from the code.

**How it showed.** A live consumer that began at X resumed after a trim, which had also taken X-10 to X-1. Then X-11 came. X descends from those ten slots, and no event named them.

**Cause.** The subscription worked out once which of the consumer's holes were trimmed unread, and cut that list off at the consumer's start. The start falls with each older block.

**Fix.** It keeps the trimmed checkpoint, and works the list out again whenever the start has moved. It does so for every kind of start, not only for a cursor.
Keeping the list uncut would also work, but it is walked at each poll, and can have 4,096 runs.

**Test.** `trimmed_ancestors_are_named_when_an_older_block_lowers_the_start`, seen to fail with the fix taken out.

**Script.** trimmed_slots_never_named passes.

**Cost.** A subscription holds one checkpoint.
