# 9025: an overtaken follower lacks some blocks that a subscriber gets

Status: open

This is what is left of bug 9023.

**Trigger.** A follower reads so slowly that the trimming overtakes it, and no peer keeps those blocks.

**How it shows.** It finishes more blocks than an equally slow subscriber, 45 against 32 of 300 in virtual time, but not the same ones. The contract says that it loses no block that a subscriber gets. Each loss is reported.

**Cause.** The two skip ahead at different moments, and so to different slots.
