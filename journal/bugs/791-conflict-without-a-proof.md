# 791: a lie beside an unlisted torn set is logged without a proof
Status: fixed

**Found by** [random power cuts](../power-cuts-and-promises.md) beside liars, before any release.

**How it showed.** `log/torn` had been deleted, and a leader broke a rule that only the torn set could prove. The `conflict` had an empty proof, and `log verify` called the log damaged from then on.

**Cause.** The read for the proof was the first to find the set torn, but the sequencer went by its list from before that read.

**Fix.** It asks the log after the read. A start also finds the newest segment's torn sets without the file.

**Script.** `torn_set_and_liar.py forget=1` failed without the fix, for each of its three kinds.
