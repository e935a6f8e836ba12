# 413: importing again can't undo a change of identity that 0.5.0 imported

Status: fixed

**Found by** a model testing the newest fixes. It is a regression from the fix of [315](315-import-drops-rotation.md). That fix is kept, because 315 lost a rotation silently, and here the import says what it kept.

**Trigger.** An import of 0.5.0 saw a validator's new identity, while other operators saw the old one. After an upgrade in that epoch, the import is repeated from their `validators.json`, as docs/joining.md says.

**How it shows.** The import says that it kept the rotation, and the list's fingerprint still differs from theirs. 0.5.0 and b532365 undo the change.

**Cause, from reading.** The old list has no `Imported as new identities` comment, so `Imports::planned` takes the pair of lines for a planned rotation.

**Not taken.** Taking every pair in a list without comments for an import's. A list that was written by hand has none either, so that brings back bug 315.

**Fix.** A list counts as imported at `--from-slot` if it is, byte for byte, what 0.5.0 would have printed for the same stakes and port, apart from the changed identities. The import names each rotation that it undoes.
A first import now writes a comment too, so no list of this release can be mistaken for such a one.

**What is left.** The two cases can have the same bytes. A rotation that was planned by hand is undone, though not silently, if the list has no comment, the new line was put in the order of keys with single spaces, and no member's stake has changed.
That takes a chain with fixed stakes, and the first update of a list since it was made by hand or by an older release.

**Removed in 0.8.0,** with its tests. It served only an import that 0.5.0 had made in the epoch of an upgrade. A pair of lines without a comment now always counts as a planned rotation, and the import says that it kept it.
