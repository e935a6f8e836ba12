# 13006: a liar keeps one starter unready for over 36 s

Status: open

Found by seed 2141 of the simulator, the only one of 8,000 that fails. That seed passed before [the rule of evidence](../evidence.md), which is the likely cause.

**How it shows.** Three honest members are starting. The fourth calls every slot as large as a block can be, and gives nothing. Two give up on it and are ready. The third is still unready 28 s later, which is 36 s after the last honest set. The contract lets it give up after 30 s. No answer is wrong.

**Cause.** Not traced. The third node's wait seems to begin anew when its peers turn ready and owe their lists again.

**Test.** `keelway-sim --first 2141 --seeds 1`, which `OPEN_BUGS` in its `main.rs` expects to fail in this way.
