# Only the last release's wire

**The problem.** The contract asks that a cluster of this version and the last release works. With 0.7.0 as that release, a second kind of permit, a thread that signed it, a second upstream protocol and several detours in membership served nobody. Relay marks were also stored at a clean stop, which covered no crash (bug 97).

**Signed permits.** 0.7.0 still sends one to a substitute whose record it lacks, so they were not only for 0.6.0.

| Option | Cost |
| --- | --- |
| Keep checking them, and send none | The check, its cache and a budget against junk signatures stay, for the seconds in which a record is missing |
| Ignore them | That position is not passed on by its substitute. The leader finds the substitute silent, and parity or repair makes up for it |

We ignore them. In `mixed_without_records.py`, a leader of 0.7.0 has no record, three of eight members are dead, and its datagrams do carry signed permits. Every running member got all eight blocks once repair was open. We did not measure the delay.

**What had to stay.** A caller still offers `keelway/delegation`, since a delegate of 0.7.0 shows its delegation only then. The `relayed` file keeps its format, with empty lists where the marks were, so each release reads the other's backlog.

**A wrong guess.** We expected any two crashes in a row to lose 0.7.0's backlog (bug 6014). They did not, since the first commit wrote the file again. It takes a run that has nobody to forward to yet, as before a spare is back.
