# 3207: the validator's own key can't join through the delegate that it replaces

Status: fixed

Found by a model checking a record of clients' requests, at 4fbcbcee.

**Trigger.** A node with the validator's own key starts on a new folder. Its only entrypoint is that validator's delegate.

**How it showed.** It never joined: "the entrypoint gave no records: its delegation was replaced".

**Cause.** The new node's start ends the delegation, and it then refused every connection with the delegate, the call for records included.

**Fix.** A node may call a replaced delegate of its own identity for records, and for nothing else. Members sign their own records, so that delegate can only withhold some, as any entrypoint can.

**Tests.** `the_members_own_key_takes_records_and_nothing_else_from_the_delegate_that_it_replaces` fails without the fix. The script is `own_key_joins_through_delegate.py`.

**Cost.** None.
