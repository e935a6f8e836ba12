# 104: commands abort on a closed output

Status: open

Found by a model testing the clients.

**Trigger.** The output of `fetch`, `reload`, `set-identity` or `log verify` is closed, or `ulimit -f` is low.

**How it showed.** The command aborts or exits 2, not 141. The node is killed with no message.

**Cause, by reading.** `println!` and `eprintln!` panic on a closed pipe. The start does not check the limit on file size, or ignore SIGXFSZ (keelway/src/commands/run/limits.rs).

**Proposed fix.** Deny clippy's `print_stdout` and `print_stderr`. Check the limit, and ignore the signal. Nobody has tried it yet.

**Test.** `fetch_aborts_on_closed_output.py`, `reload_aborts_on_closed_output.py`, `file_size_limit_kills.py`, in testing/known-issues/scripts. CI runs them and expects them to fail. No script shows the exit code of log verify.
