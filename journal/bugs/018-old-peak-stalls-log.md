# 18: a stale `log/peak` stalls a log that fills its disk
Status: fixed

**Found by** a model testing the log.

**How it showed.** A log of 1.4 GiB ran once with a limit of 400 MiB, and other files took the room. With its old limit back, it filled the 650 MiB that were left, and then neither trimmed nor logged.

**Cause.** The lower limit lowered the peak only in memory, since a peak under 512 MiB was not saved. The old one came back, and put the floor above all the room that there was.

**Fix.** Once a peak is saved, each change of it is. And a start that finds the log over four segments below its floor takes the present size as the peak, which mends stale files and removals by hand.
Capping the floor at every start, as the report suggested, would let each restart give a greedy program more of the log. Trims stop within three segments of the floor, so they never set this off.

**Test.** `a_peak_from_before_a_lower_limit_or_a_removal_stalls_no_log`. I saw it fail without the fix.

**Script.** `old_peak_stalls_log.py`: passed once.

**Cost.** None.
