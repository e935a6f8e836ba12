# 16: `log verify` calls a healthy running log damaged, and passes a flipped bit in an index
Status: fixed

**Found by** a model testing the log, on a drive that read little faster than the node wrote.

**How it showed.** `log verify` named a segment as damaged and advised `log reset`. With the node stopped, it found nothing.

**Cause.** A reader found the spare file unused, and then read the newest segment. If the writer started the next segment meanwhile, the reader saw an index beside an unused spare, which means an overwritten segment. Each of its three tries took longer than a segment lasted.
And `check_segment` walked the records, but never looked at the stored index.

**Fix.** Before that verdict, a reader reads the spare's first head again. If it is there, the reader sees the log as it was.

`check_segment` now compares the stored index with the one that it builds. Failing on any difference would be wrong, since a crash or a full disk can leave an index unwritten or half written, over a reused file's old bytes.
So it is damage only if it is recognisably this index, and a sector of it differs in a few bytes. A wholly overwritten index still passes. The node rebuilds either kind.

**Tests.** `a_writer_that_starts_a_segment_during_each_try_of_a_reader_is_not_damage` and `a_check_names_a_flipped_bit_in_an_index_but_not_one_that_was_never_written`. I saw both fail without the fix.

**Script.** `verify_calls_running_log_damaged.py`: passed once.

**Cost.** One more read for each segment in `log verify`.
