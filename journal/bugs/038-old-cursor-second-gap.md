# 38: a cursor of 0.2.0 or 0.3.0 gets a second `gap` for a slot

Status: fixed

**Found by** a model testing upgrades.

**How it showed.** A consumer had a `gap` from 0.2.0. After the upgrade the block came, and a second `gap` preceded its `late`.

**Cause.** A `late` is preceded by an ending if the cursor shows none. A cursor of 0.2.0 does not list its gaps, and one of 0.3.0 may have the slot in doubt.

**Fix.** When such a cursor first resumes on its own log, the gaps before its place are read from the log. A doubt puts no `gap` before a `late`, which itself says whether the block may be a repeat.

**Test.** `a_cursor_of_version_0_2_0_gets_no_second_gap_before_a_late`, seen to fail with the fix taken out. The case of 0.3.0 was seen only in random runs, and has no test.

**Script.** old_cursor_ends_slot_twice passes.

**Cost.** That one resume reads the log's records, but not their bytes, up to the cursor.
