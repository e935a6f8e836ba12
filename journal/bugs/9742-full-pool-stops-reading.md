# 9742: after a pause, packets that overflowed the ring are never read

Status: fixed

Found by the audit's check `counted`. No release had it.

**How it showed.** A paused node was sent forgeries until its ring and its sockets were full, and then nothing more. After the pause, 13,000 to 15,000 of 44,000 packets still had no outcome 11 s later.

**Cause.** A few parked packets keep all the cells of their read, so those from the sockets filled the pool, and reading stopped. The sieve makes room only when its oldest read is needed. That was one from the ring, behind which no packet had come. The reader was told that there was more to read, so it never got to the checks that would have freed the cells.

**Fix.** While the pool is full, every held packet is needed.

**Test.** `once_held_packets_stop_the_reading_of_sockets_all_of_them_are_needed`. On real processes, the audit's `gaps --shorten 10` failed six runs of six before the fix.
