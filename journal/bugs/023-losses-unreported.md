# 23: losses go unreported: no `restart` after a kill, no last `overload` at a stop, and drops with no event

Status: fixed

**Found by** three models, which tested the disk, a lone node's core and the known limits.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A kill lost half a set, and the next start gave no `restart` | The newest segment held only its checkpoint, and a start that read no record took the log for a new one | A log that has a segment and does not end in `Stopped` had an unclean stop |
| The kernel dropped 50,874 packets, and the events named half | The stop's last `overload` fell under the limit of one a second | The stop waits out that second. Waiving the limit would have broken that promise |
| 65,536 drops gave about 41,500 events | A slot may log 32,768 drops, counted across restarts. The network may open as many of its sets, but that count began anew with each run | A start sets the slot's openings to its logged drops |

One limit stays as documented. Past 32,768 openings, repair and the host can still open a slot's sets, and if those are dropped for memory, that is counted and gives no event. An event for each would let a lying peer grow the log without bound.

**Tests.** Each of these failed without its fix:

- `a_crash_is_announced_though_the_newest_segment_holds_only_its_checkpoint`
- `a_clean_stop_reports_the_losses_since_the_last_overload_event`
- `a_restart_lets_no_leader_open_sets_whose_drops_would_go_unreported`

The scripts `no_restart_event`, `stop_hides_overload` and `drops_without_events` pass on real processes.

**Cost.** A clean stop takes up to a second longer if packets were lost just before it.
