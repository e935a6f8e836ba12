# 13006: a liar keeps one starter unready for over 36 s

Status: fixed

Found by seed 2141 of the simulator, the only one of 8,000 that fails. That seed passed before [the rule of evidence](../evidence.md), which is the likely cause.

**How it shows.** Three honest members are starting. The fourth calls every slot as large as a block can be, and gives nothing. Two give up on it and are ready. The third is still unready 28 s later, which is 36 s after the last honest set. The contract lets it give up after 30 s. No answer is wrong.

**Cause.** The two that turned ready answered the next poll without saying so, as a peer of protocol 4 does. The third took that for a starter that hides its log, and dropped their lists. With too few lists, its 30 s began anew.

**Fix.** The first such answer is passed over, and the peer is asked whether it is ready. Its last list stands until then.

**Test.** `keelway-sim --first 2141 --seeds 1`, which is among the seeds of the full check.
