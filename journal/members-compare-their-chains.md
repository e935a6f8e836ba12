# Members compare their chains

**The problem.** A node judged the chain only by its own clock, settings and folder. With a fast clock it led slots before their time ([10460](bugs/10460-ready-with-a-fast-clock.md)). After a wipe it ran with one seat on a chain of four, and was ready ([11059](bugs/11059-wiped-member-forgets-seats-and-leaders.md)). Its peers knew better in both cases.

**The design.** Version 3 of the greeting adds a view to each answer: the tip and whether it moves, the changes of slot length and seats up to it, and the first 8 bytes of the last 32 leaders. `crates/peers/src/net/views.rs` gathers the views, and `crates/node/src/chain/agreement.rs` judges them without a side effect.

- Everything is compared at the peer's tip. The node's own tip may be wrong for the very reason that is in question.
- A start asks eight peers, and repair waits for that, so that it fetches the right window. The wait is one greeting, or 0.6 s beside a silent majority.
- After that the routine greetings carry the views, so a sound cluster makes no further call. A view that differs costs two further questions. Under a third of the members, that dies out. Over half, it reaches a sample of 96 in about four steps.
- A report of a tip that goes by the clock is carried forward by its age. So a node whose clock jumps refuses to lead at once, without asking anyone.

**Options not taken.**

| Option | Why not |
| --- | --- |
| Put the timing into the fingerprint of the stakes | It shows that two nodes differ, but not what a wiped one must learn. Older peers would all differ. |
| Use the tip that a greeting's call already has | Callers are no sample by stake, and one comes only every 3 s. |
| A connection of its own for views | An older peer counts each one as refused, and a sound cluster would make twice the calls. |
| Learn a change at any time | A running node that misses a change would heal in silence, with a config that is wrong. It takes only what was past when it first heard its peers, and is otherwise unready. |
| Learn the value at slot 0 from peers' settings | A node can't tell its own default from a setting. It takes that value only if an epoch gave it to them. |

**Where it is stricter than "most of the other stake".** A member with 90% of the stake could otherwise be stopped, or taught false seats, by one with 10%. So those who contradict it must also have a third of all stake, unless its data folder is new. With a peer list each member counts once, and the two rules are the same.

**What it costs in availability.** Of two members, each is most of the other's peers, so one with wrong settings makes both unready. A contradiction outlasts a silent peer by 10 s. Peers of earlier releases give no view, and count as not contradicting.

**Packets outside the window** are the evidence that a standalone node has. They count only while the slot that over a third of the leaders have reached keeps rising, for at least 2 s and with no pause of 4 s or 12 rounds, and only beyond the log's newest block. One late leader, one burst and a replay of logged blocks therefore show nothing.
