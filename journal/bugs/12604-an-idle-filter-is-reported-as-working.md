# 12604: an idle filter is reported as working, and three more slips of the filter

Status: open

Found by a model testing the kernel's filter on unusual links.

**Trigger.** There are four.

1. The link of `filter-link` is made anew, or has no Ethernet. Or a container shows fewer CPUs than packets come in on.
2. That link comes some seconds after the node starts.
3. A guest leaves IP fragmentation to its host, over a tap whose MTU is too small for a fragment.
4. The node's parent has blocked `SIGRTMIN`.

**How it shows.** In the same order:

1. The filter takes nothing, but `status` says `filter in the kernel`, with no warning.
2. The node exits with 2, which the packaged unit never restarts.
3. Each fragment counts as two `malformed`, and no block comes. Without the filter all do.
4. Nearly all threads keep `CAP_BPF` and `CAP_PERFMON`, with no warning.

**Cause,** by reading. `port/src/filter.rs` attaches once, to any link, and reports only that it is loaded. `ring/src/rings.rs` sizes its counts by `sysconf`. The node takes `ENODEV` for a bad setting. The filter's program takes any `gso_size` for a batch's. `keelway/src/commands/run/rights.rs` gives up in silence.

**A fix to try.** Report what the filter takes, and warn when packets pass it while its ring has room. Wait for a late link as for a late address. Leave to the socket a batch whose segments are too short for fragments. Clear the signal mask before the first thread.

**Test.** `filter_link_is_lost_unseen.py` shows the first.
