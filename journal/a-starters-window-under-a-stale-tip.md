# Does a starter fetch more than half of its log?

Bug 12111 asked that. A member with a log of 4 MiB, whose host sets the tip, logged about 5 MB from outside the chain's window before it was ready. The contract leaves to History what of an outage would take over half of the log.

## Measured

Three members, blocks of 126 kB, and a window of 10 slots behind and 16 ahead. One was stopped for some slots. Its slot summaries then showed which blocks it had logged by the time that it was ready. One run each.

| Tip | Log | Down from, to | Logged | Older than the chain's window |
| --- | --- | --- | --- | --- |
| the clock | 4 MiB | 1008, 1058 | 1008 to 1022, 1048 to 1061 | 1.9 MB |
| the host, at once | 4 MiB | 1009, 1059 | 1009 to 1025, 1030 to 1061 | 4.5 MB |
| the host, after 1 s | 4 MiB | 1008, 1058 | 1008 to 1024, 1029 to 1061 | 4.5 MB |
| the host, after 1 s | 16 MiB | 1009, 1139 | 1009 to 1059, 1111 to 1142 | 8.7 MB |

## What the rest is

Until the host speaks, the node's tip is the stored one, and it can't know where the chain is. Two stretches then count as its window, which a starter is owed whatever its log's size:

- the 16 slots ahead of the stored tip, since the chain may have halted there;
- the 26 slots up to its partners' newest block, and not only 10, since that block may have been signed 16 slots early. This is from reading `window_from`, and fits all three runs.

With 4 MiB those two are all that it fetched, so the outage itself got nothing. With 16 MiB the outage got 34 blocks, which is 4.3 MB of the 8 MiB that it may have.

## Verdict

The contract holds: no slot that had left the node's own window was fetched beyond the half. The excess over the chain's true window is twice `window-ahead`, however long the outage. At full load and the defaults that is 1.3 GB of 16 GiB.
Nothing was changed. A log that holds only three windows can trim blocks before a consumer has read them, which [is allowed](the-log-trims-whoever-is-reading.md).
