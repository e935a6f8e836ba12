# 320: old damage keeps a late block out of the log

Status: fixed

**Found by** a model looking for the mistake of [bug 300](300-damaged-peer-hides-its-blocks.md) elsewhere.

**How it showed.** A slot expired with one set, and that old segment was then cut short. A peer had the block, but no `late` came.

**Cause.** A late block is held against what the log has of its slot, and an error there failed each try. Look-ups of the slot failed too, though a late block has its own copy of each set. And an archive that had fallen behind the log stopped for good at a damaged segment.

**Fix.** The check takes what it can't read for trimmed. A whole block is served wherever its slot's other records lie. An archive that meets damage starts again from the newest checkpoint.

**Tests.** `damage_to_a_slots_first_records_keeps_its_late_block_neither_out_nor_hidden` and `an_archive_that_has_fallen_behind_goes_on_after_damage` failed without the fix.

**Cost.** A conflict with a set that can't be read is not reported, as after a trim.
