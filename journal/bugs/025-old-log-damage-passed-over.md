# 25: the first start on an old log says nothing of an overwritten segment
Status: fixed

**Found by** a model testing the known issues.

**How it showed.** The first start on a log of 0.3.0 reads all its segments, and passed over one that was overwritten without a word.

**Cause.** `read_old_segments` took any lasting error for an empty segment.

**Fix.** It warns, with the file and offset, and goes on. `keelway status` does not show it, as it shows no other damage in old segments.

**Test.** `the_first_start_on_an_old_log_names_an_overwritten_segment`, on a folder that 0.3.0 wrote. I saw it fail without the fix.

**Script.** `old_log_damage_passed_over.py`: passed.

**Cost.** None.
