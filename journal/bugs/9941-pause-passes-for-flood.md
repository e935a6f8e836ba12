# 9941: without the kernel's filter, a pause beside junk passes for a flood

Status: fixed

**Found by** a model that gave the same backlog to nodes with and without the filter.

**Trigger.** A lone node with 11 workers is paused for 1.5 s beside 20,000 junk packets a second. A flood takes 100,000.

**How it shows.** The log and `status` report a flood, which lasts 5 s. No packet is lost. It showed in 9 of 10 runs on sockets, and in 3 of 8 on 0.7.0.

**Cause.** This is from reading the code. `Watch::review` dates bad packets by the longest wait since the last review. Only packets that the reader keeps note a wait, so junk that it filters can count as if it had all come just now. That does not explain 0.7.0's runs.

**Partly fixed.** The kernel's counts had the same fault, in 8 of 8 runs. They now count only as far as reading has come, and 10 of 10 runs are calm.

**Tried.** Having the reader note the wait of what it filters was not enough: the script still failed 3 of 3. A review that comes before any read has ended may also move reading up to the present.

**Fix.** Dating could not work, since eleven workers read the whole backlog within one review, and all of it then got its oldest packet's date. A backlog's longest wait now excuses as many bad packets as may come in that time, in whatever order they are read. The reader notes that wait for what it filters too. This replaced the dating and the partial fix.

**Test.** `a_pauses_junk_is_no_flood_even_if_it_is_read_all_at_once_after_a_review`, `junk_that_a_reader_filters_shows_how_long_it_has_waited`, and `pause_passes_for_flood.py`.
