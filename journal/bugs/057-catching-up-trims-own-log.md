# 57: a node that catches up trims its own log before a consumer may read

Status: fixed

Found by a model that checked a record of clients' requests, and by one testing under load. It had been known as a suspicion.

## How it showed

A consumer that had read everything before a stop got `too_old` after the start. It took a host's tip and a long outage (`host_outage_trims_itself.py`),
or a source that gives half of the chain's rate (`catching_up_trims_own_log.py`).

## Causes

1. The first poll used the tip from before the stop, and every slot above that window's start counted as "the window", which has no budget.
2. Nothing counted the live blocks that are logged while consumers are refused, and catching up lasts for as long as sets come.

## The fix

- While the host is silent, the window is the one that ends at the partners' newest block (the second highest claim, and no higher than the node admits). Everything below is charged,
  also while the sequencer still takes it for the window. A survey that is held up by the budget skips to that window, since only its blocks can move the tip.
- The node measures how far its log has grown since the start. Old slots get what that and the owed slots leave of half of the log.
- At 5/8 of the log, consumers may subscribe. The node stays unready, and still refuses peers, History and fetch by id. Only live slots are asked for during the next second.
  Open requests count towards that mark.

| Option for the last point | Verdict |
| --- | --- |
| Hold back live logging or the trim | Breaks the latency promise or `log-limit`. |
| Become ready early | `/ready` and peers would be told something false. |
| Let consumers in, and stay unready | Chosen. The stream is right at any time; only its being up to date is in doubt, and `/ready` says so. |

At half of the log, a two-member cluster at full load would pass the mark on every long start. At 3/4, a consumer could lose an open slot, which a trim ends a quarter of the log early.

## What failed

The first try paused only once the bytes were logged. The script still failed: the 16 slots ahead of the stale tip, which peers owe, and the true window came to 3.7 MB of a 4 MiB log,
and were all asked for within one growth of the allowance.

## Tests and runs

`an_outage_ahead_of_a_silent_hosts_tip_takes_only_the_room_that_the_true_window_leaves`, `a_node_lets_consumers_in_before_its_log_wraps_and_is_ready_no_sooner` and
`a_node_that_cannot_catch_up_lets_consumers_read_before_it_trims`. Both scripts pass.
Each new test was seen to fail with its defence taken out, and `testing/planted/faults.toml` has that fault.

## Cost

A start that logs 5/8 of the log takes a second longer. No format or protocol changes.

**Withdrawn in 0.8.** The node no longer keeps anything for a subscriber, and [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md). The code and tests that did so are gone.
