# 9803: a node with little memory or one worker loses most blocks in a flood

Status: open

Found by a model that measured the sieve.

**Trigger.** The peak flood at `memory-limit = "256MiB"`, or full load with a flood at `owners = 1` on four cores.

**How it shows.** One run of each kept 2 of 10 and 0 of 5 blocks, while cores were idle. At that limit, 0.7.0 kept none either. See [the figures](../figures-of-the-ring.md).

**Cause.** Not traced. Both settings leave the node few workers, and the first also a small ring.
