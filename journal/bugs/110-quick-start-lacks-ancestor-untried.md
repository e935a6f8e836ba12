# 110: the quick start fails if the next epoch is late

Status: open

Found by a model testing the operator's tools.

**Trigger.** The quick start's next epoch is added after the first has run out.

**How it showed.** `status` says `FAIL` for a missing ancestor.

**Cause, by reading.** After each refusal, the stand-in starts over with a parent that it never made (keelway/src/commands/testnet/stand_in.rs).

**Proposed fix.** Keep the parent across tries. Nobody has tried it yet.

**Test.** `quick_start_lacks_ancestor.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
