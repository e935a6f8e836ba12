# 104: commands abort on a closed output, and `ulimit -f` kills the node without a word

Status: fixed

**Found by** a model testing the clients, and one reviewing the code.

**How it showed.** `fetch`, `reload` and `set-identity` ended with SIGABRT. Under a limit on files' size the node ended with SIGXFSZ.

## Cause

`println!` and `eprintln!` panic if the write fails. Nothing checked the limit or caught the signal.

## Fix

Clippy now denies both macros in the command. A start refuses a limit that is too small, and every command catches SIGXFSZ, so that such a write is an error that names its file.

`log verify --json` was reported to exit 2 on a closed output. It does so on an open one too, rightly: the command has no such flag.

## Tests

`a_closed_output_aborts_no_command` and `a_node_that_may_write_only_small_files_does_not_start` failed before the fix.

Scripts that pass on real processes: `fetch_aborts_on_closed_output`, `reload_aborts_on_closed_output` and `file_size_limit_kills`.

## Cost

None.
