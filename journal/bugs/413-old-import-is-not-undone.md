# 413: importing again can't undo a change of identity that 0.5.0 imported

Status: open

**Found by** a model testing the newest fixes. It is a regression from the fix of [315](315-import-drops-rotation.md). That fix is kept, because 315 lost a rotation silently, and here the import says what it kept.

**Trigger.** An import of 0.5.0 saw a validator's new identity, while other operators saw the old one. After an upgrade in that epoch, the import is repeated from their `validators.json`, as docs/joining.md says.

**How it shows.** The import says that it kept the rotation, and the list's fingerprint still differs from theirs. 0.5.0 and b532365 undo the change.

**Cause, from reading.** The old list has no `Imported as new identities` comment, so `Imports::planned` takes the pair of lines for a planned rotation.

**Proposed fix.** Always write that comment, even when it is empty. In a list without it, take a pair at an import's slot for that import's, and name what is removed. That would drop a rotation planned there under 0.5.0, though not silently. No fix has been tried yet.

**Test.** CI runs `old_import_not_undone.py` and expects it to fail. The script holds the list as 0.5.0 wrote it.
