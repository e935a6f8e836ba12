# 976: an observer goes on trusting a delegate that has been replaced

Status: open

**Trigger.** An observer names a member as `KEY@ADDR`. A thief has that member's delegate's key, and answers at that address or at one to which it has led the observer. The validator has since delegated to a new key.

**How it shows.** Members refuse the thief, but the observer takes its tip and schedules until the stolen delegation's last slot. On running nodes it delivered 18 of 20 blocks that the thief had signed, though its other upstream knew of the replacement.

**Cause.** A replacement spreads with the members' records, and an observer has none.

**A fix to try.** Have an observer ask each upstream for the records of the keys that it names, pass them on to its own observers, and store them, or a restart would trust the thief again.
An observer whose only upstream is the thief would have to call other members for that, and the thief names those.

**Test.** `observer_trusts_stolen_key.py`, in testing/known-issues/scripts.
