# 182: importing again does not correct a wrong `--from-slot`

Status: open

Found by a model that repeated the record check on the fixed code. It is new with the fix of 134, which keeps the changes that are still to come.

Import a, b and c at slot 864001 by mistake, and then a, b and d at 864000. Member c is dropped at 864000 and back one slot later, with exit 0.

**Cause.** A later change that is a mistake looks like one that is planned.

**Fix, not tried.** Name each later change that was kept, with the fingerprint there. It has no script.
