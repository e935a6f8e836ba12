# 225: a key that came through a pipe is opened again

Status: fixed

**Found by** a model testing the fix of [bug 171](171-safe-to-restart-with-a-bad-setting.md), before any release had it.

**How it showed.** With `identity` naming a pipe, each reload hung and applied nothing. On a spare, the takeover was never stored.

**Cause.** The reload's checks and the watch on the config both opened the key's file, and opening a pipe waits for a writer.

**Fix.** Neither opens a pipe or a device. A reload also applies its files before it makes those checks.

**Test.** `a_key_that_came_through_a_pipe_holds_up_neither_a_reload_nor_a_takeover`.

**Cost.** None. A key file on a mount that hangs holds up later reloads, as the config or a schedule there does.
