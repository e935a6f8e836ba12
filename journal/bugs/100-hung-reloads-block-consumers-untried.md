# 100: a hung reload blocks consumers and the stop

Status: open

Found by a model that followed up leads from reading the code.

**Trigger.** A reload hangs on its file, or another program fills a shared stderr pipe.

**How it showed.** SIGTERM does nothing. After several such reloads, new subscriptions hang too.

**Cause, by reading.** Each reload takes a thread that subscriptions share (node/src/handle.rs), and SIGHUP reloads on the thread that takes signals. That thread also writes to stderr, where another writer can take the room that it polled for (keelway/src/commands/run).

**Proposed fix.** Run one reload at a time, and write stderr, on threads that a stop does not wait for. Nobody has tried it yet.

**Test.** `hung_reloads_block_consumers.py`, `hung_reload_blocks_stop.py by=signal`, `hung_reload_blocks_stop.py by=command`, `hung_reload_blocks_stop.py by=start`, `shared_stderr_blocks_stop.py`, in testing/known-issues/scripts. CI runs them and expects them to fail.
