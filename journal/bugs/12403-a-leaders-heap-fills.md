# 12403: a member that leads seats grows to its memory limit, and past it while a write hangs

Status: fixed

Found by a model testing nodes at their limits.

**Trigger.** A member leads eight of 16 seats at 50 ms by `SubmitFragments`, at 100 MB/s in all.

**How it shows.** It grows by 87 to 115 kB for each slot that it leads, up to 960 of its 1,024 MiB. If a write of its disk then hangs, it passes the limit: 1,041 MiB after 1 s, and 1,420 after 8 s.

**Cause.** Each submission made a new `Workspace`, whose 82 kB are aligned to 64 bytes. The allocator of glibc 2.36 does not fit such an allocation into the hole that an equal one has left, once the few bytes beside it are taken. So the heap grew by one workspace for each slot.
The only trim of the heap ran on the thread that waits for the disk, and the sets took their reserved part whatever the process held.

| Trial | Growth for each slot, in kB |
| --- | --- |
| Before | 87 |
| No fast bins | 87 |
| No thread cache; a fixed `M_MMAP_THRESHOLD` of 64 KiB | 12; 9 |
| Large requests in pages of their own, which was our first guess | 86 |
| **A thread keeps its last workspace's buffers** | 11 |

**Fix.** That last row, which also covers every other caller that makes a workspace. As a second guard, the memory is measured whenever the sets' use has changed by 4 MiB, and a worker or a submission then trims the heap too.

**Cost.** Up to 172 kB for each thread that has recovered a set.

**Tests.** `leaders_heap_grows.py`, `leader_passes_limit_in_hang.py` (a peak of 377 MiB of 350 before, and 140 after), and `memory_is_measured_as_sets_grow_long_before_they_take_a_quarter_of_their_part`.
