# 139: small slips of the commands

Status: open

Found by a model testing the operator's tools.

**Trigger.** A reload corrects an expired slot's leader; `schedule = []`; `~` in `data-dir`; damage only in `slots/`; a tiny `serve-rate`; `peers import --out` to a pipe; Latin-1 text in a pcapng.

**How it showed.** The reload or the capture is refused, the bad setting is taken, `log verify` advises a reset, or the pipe is replaced.

**Cause, by reading.** A reload guards the leaders of expired slots too (node/src/handle.rs). The three settings are not checked. `log verify` has one advice for all damage, and `--out` always renames a new file into place. The pcapng was seen once, and not traced.

**Proposed fix.** Guard only slots that have not expired, refuse those settings, advise deleting `slots/`, and write in place to what is not a plain file. Nobody has tried it yet.

**Test.** `command_slips.py how=expired`, `command_slips.py how=empty`, `command_slips.py how=tilde`, `command_slips.py how=advice`, `command_slips.py how=rate`, `command_slips.py how=special`, in testing/known-issues/scripts. CI runs them and expects them to fail. No script shows the pcapng.
