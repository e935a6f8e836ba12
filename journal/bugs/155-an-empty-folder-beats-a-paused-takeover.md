# 155: a wiped old primary beats a takeover that was only paused

Status: open

Found by a model testing the fixes of [the rank](../the-rank-of-a-node.md), before any release had them.

**Trigger.** The old primary starts on an empty folder while the node that took over is paused for 5 s.

**How it showed.** The paused node ended as a spare. On 0.5.0 it got the place back. A pause of 2 s does no harm.

**Cause, by reading.** A node on an empty folder inherits the takeover, so that it can replace a dead one, and peers can't tell a pause from a death. docs/moving.md states that rule.

**Proposed fix.** Let an inherited takeover yield to the node that made it, if that has run without a restart since. Nobody has tried it yet.

**Test.** `stand_in_after_takeover.py how=wiped`, in testing/known-issues/scripts. CI runs it and expects it to fail.
