# 4605: fragments are passed on twice after their leader is changed and changed back

Status: open

Found by a model that tested the fix of bug 4001.

**How it showed.** A block came, `SetEpoch` named a wrong key, and a reload brought the true leader back. The block came again, and all 96 fragments reached `forward-to` twice.

**Cause.** Since bug 2005, the owner forgets a slot's relay marks whenever its leader changes. Marks name only indices, so the old key's would hold back the new key's fragments.

**Why it is open.** No fix was tried. One would set the marks aside under their leader's key, within a bound on memory, and take them back when that key returns. Each repeat takes two changes of the schedule, so no loop can live on it.

**Test.** `leader_changed_and_back.py judge=forward`.
