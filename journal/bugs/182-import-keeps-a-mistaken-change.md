# 182: importing again does not correct a wrong `--from-slot`

Status: fixed

Found by a model that repeated the record check on the fixed code. It is new with the fix of 134, which keeps the changes that are still to come.

Import a, b and c at slot 864001 by mistake, and then a, b and d at 864000. Member c is dropped at 864000 and back one slot later, with exit 0.

**Cause.** A later change that is a mistake looks like one that is planned.

**Not taken.** Only naming the changes that were kept, which leaves the wrong list. Dropping all later changes of that epoch would bring bug 134 back.

**Fix.** An import writes the slots of the list's imports into a comment. The next import replaces those that follow it by less than an epoch, and keeps what an operator wrote by hand. It names what it replaced and what it kept. An import that is a whole epoch too high is replaced by that epoch's own.

**Test.** `an_update_replaces_an_import_whose_slot_was_too_high_and_keeps_a_planned_change`.

**Cost.** On a chain with shorter epochs, importing an earlier epoch again drops the later ones, as in 0.5.0.
