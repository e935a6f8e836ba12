# 7504: a reload does not say that it left the settings unread

Status: fixed

Found by a model that read the code for embedding.

**How it showed.** On a node from `Node::start`, `keelway reload` said `reloaded` and named no changed setting, whatever the config now held.

**Cause.** Such a node has its settings as a value, and knows no file. The reply had no way to say so.

**Fix.** The reply has `settings_unread`, and the command prints a line for it. It still exits 0, since schedules and peers were reloaded. Reading the file again would undo what the host had changed in the value.

**Cost.** One field in the API, which older clients ignore.

**Test.** `a_reload_says_if_the_host_gives_no_settings`.
