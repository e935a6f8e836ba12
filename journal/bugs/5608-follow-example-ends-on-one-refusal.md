# 5608: follow.py ends if one of its nodes refuses it

Status: fixed

Found by a model testing the clients.

**How it showed.** Its first node restarted, while the second had another token or ran 0.6.0. The example ended, where `keelway follow` goes on.

**Cause.** It took one node's final refusal for that of all.

**Fix.** It ends only once every node in a row has refused it so. Until then it prints each node's reason once.

**Cost.** None.

**Tests.** `follow_example_dies_on_refusal.py`, also with `how=old`.
