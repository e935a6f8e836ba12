# 285: a long log passes `log-limit` just after a start

Status: fixed

**Found by** a model going through [the narrowed promises](../narrowed-promises.md), as row N9.

**How it showed.** A real node had a full log of 1,100 sparse segments, and `stat` hung on one of the oldest. It grew 137 MiB past its limit, and was still growing.

**Cause.** A start measures only the newest 1,024 segments at once, and the rest counted as empty.

**Fix.** Until all are measured, the log adds only as many segments as its saved peak leaves room for, and then trims one for each.

| Option | Why not |
| --- | --- |
| Count each unmeasured segment as full | Segments can be far smaller, so a start could trim much of an archive. |
| Wait for the measurement | A million files would stop the log for seconds. |

**Test.** `a_long_log_keeps_to_its_limit_while_a_start_measures_it` failed before the fix. The real node now stays 56 MiB below its limit.

**Cost.** If files were removed by hand from a full log, the next start trims as much as it logs while it measures.
