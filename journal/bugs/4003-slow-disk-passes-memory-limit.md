# 4003: a slow disk takes a small node past `memory-limit`

Status: fixed

Found by running the tests beside busy programs. `the_smallest_limit_holds_with_the_worst_clients_and_a_lying_leader` failed in two runs of three.

**How it showed.** With a limit of 98 MiB, a liar's tiny sets and a busy disk, the process peaked at 103 to 121 MiB.

**Cause.** A slow sync makes the next commit larger, up to 8 MiB, whatever the memory. One of 6,000 drops takes 20 MiB for its records, and up to 16 for the copy that is written. The heap then kept what such commits had freed, up to 58 MiB.

**Fix.** A commit also ends once its records take an eighth of the sets' part of the memory. Beside the same busy disk, the test peaked at 86 to 90 MiB.

That was not enough with four workers, where commits overlap and more threads have a heap. Three more steps were needed, each on top of the last:

| With a limit of 107 MiB, and writes of 40 or 50 ms | Peak, MiB |
| --- | --- |
| Smaller commits | 111 to 119 |
| A large write buffer is mapped, and not taken from the heap | 105 to 113 |
| At a tick, the heap is trimmed if half of the margin is gone | 99 to 107 |
| A small node has fewer commits in flight | 97 to 104 |
| That trim is due at any commit | 92 to 99 |

**Wrong guesses.** We looked at the API's clients first, as in [bug 240](240-api-passes-smallest-limit.md), and then at the drops of a closing slot. The heap's own counts, and a trace of the large allocations, showed the commits.

**Tests.** `a_commit_of_tiny_sets_ends_when_they_have_used_its_memory`, and `slow_disk_passes_memory_limit.py`, which peaked at 101 to 108 MiB before and 83 to 87 after.

**Cost.** At the least `memory-limit`, a commit has at most 2.75 MiB and only two are in flight, so a slow disk carries less there. Close to any limit, a trim can hold up other threads. We have not timed one.
