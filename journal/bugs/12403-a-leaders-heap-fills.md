# 12403: a member that leads seats grows to its memory limit, and past it while a write hangs

Status: open

Found by a model testing nodes at their limits.

**Trigger.** A member leads eight of 16 seats at 50 ms by `SubmitFragments`, at 100 MB/s in all.

**How it shows.** It grows by 87 to 115 kB for each slot that it leads, up to 960 of its 1,024 MiB. If a write of its disk then hangs, it passes the limit: 1,041 MiB after 1 s, and 1,420 after 8 s.

**Cause,** by reading. The memory is free heap, of which `malloc_trim` gave 600 MiB back. A slot's lasting state is made on the thread that has just used the request's large buffers, and splits their holes. The only trim runs on the thread that waits for the disk, and begins at 15/16 of the limit.

**A fix to try.** Watch the resident size and trim on a thread that never waits for the disk, and count the sets' unused reserve. Take requests' buffers from the page pool.

**Test.** `leaders_heap_grows.py` shows the growth.
