# 9929: with 32 seats at 50 ms, a member that missed 30 s does not catch up

Status: open

Found by a model testing several proposers. No release had it.

**Trigger.** A member of four is down or cut off for 30 s or more, or is wiped, while all of 32 seats make a block every 50 ms. The blocks had one 2:2 set each, and the four nodes shared twelve busy cores with other programs.

**How it shows.** A restarted node was still unready after 44 s, with "no answer within 2 s" for every peer, while those answered each other in 40 ms. After a cut of 50 s, a ready node had none of its 31,207 missed blocks a minute later. With 8 of the 32 seats sending, a node that had missed 45 s was ready at once. With 16 seats, one that had missed 58 s took 28 s.

**Cause.** Not known. The answer to a poll that names about 20,000 slots seems to take longer than a partner's `PATIENCE`, so the node replaces the partner and asks the same again. Meanwhile two peers' `kw-peers` threads took three quarters of a core each, and the asker was nearly idle. [Bug 9860](9860-repair-walks-the-whole-window.md) may be a part of it. It was not tried on idle cores.

**A fix to try.** Have an answer name only a few thousand slots, since a node already asks again after a full one.
