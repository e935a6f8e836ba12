# 139: smaller slips of settings and commands

Status: fixed

**Found by** a model testing the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A reload that corrected an expired slot's leader was refused, and so was every later one | The files were held against the last 65,536 slots | Only against slots that have not expired. The files win for older ones |
| `schedule = []` passed as the required setting | Only the key's presence was checked | An empty list counts as not set |
| `data-dir = "~/kw"` made a folder named `~` | Only a shell expands it | A config's path that begins with `~` is refused. Expanding it would give the service and the operator different folders |
| `serve-rate = 100` left peers without blocks | The setting had no floor | It must be at least 8,000 bytes, which is the slowest link that is promised every block |
| `peers import --out` replaced a pipe or a device by a file | It always renamed | Those are written in place |
| With damage only in `slots/`, `log verify` advised `log reset` | One advice for all faults | It says to delete `slots/` |

**Not covered:** the same tester once saw a pcapng file with Latin-1 text in a comment refused as damaged. That lead has no script, and was neither reproduced nor fixed.

## Tests

`only_the_leader_of_a_slot_that_has_not_expired_takes_a_restart_to_correct` and `a_list_goes_into_a_pipe_and_does_not_replace_it` failed before the fix. `damaged_summaries_are_no_reason_to_reset_the_log` covers the advice. The three settings are rows of `doctor_fails_each_setting_that_run_refuses`.

Scripts that pass on real processes: `slips`, for each row.

## Cost

A config whose path begins with a folder that is really named `~` must write `./~`.
