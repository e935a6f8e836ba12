# 4605: fragments are passed on twice after their leader is changed and changed back

Status: fixed

Found by a model that tested the fix of bug 4001.

**How it showed.** A block came, `SetEpoch` named a wrong key, and a reload brought the true leader back. The block came again, and all 96 fragments reached `forward-to` twice.

**Cause.** Since bug 2005, the owner forgets a slot's relay marks whenever its leader changes. Marks name only indices, so the old key's would hold back the new key's fragments.

**Fix.** The owner sets the marks aside under their leader's key, and takes them back when that key opens the slot again. They come with the roots of the forgotten sets, or a repeat would pass for a rival and go on as evidence.

**Cost.** Up to 1 MiB. Past that, or across a restart between the two changes, the marks are still lost.

**Test.** `leader_changed_and_back.py judge=forward`, which failed before.
