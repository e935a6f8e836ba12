# 3033: one silent address closes known clients that come back together

Status: fixed

Found by a model testing the fix of [2009](2009-reader-shuts-host-out.md), at c4c4da06. It was in no release.

**Trigger.** A stranger holds silent connections, and 20 known addresses connect at once.

**How it showed.** Four of them were closed.

**Cause.** The lobby's largest group loses, so known clients had only half of the 32 places.

**Fix.** A stranger's connection counts as three. Known clients can have 24 places, and new addresses always keep 8 beside them, or 4 if the host's fill their share too.

**Tests.** `a_stranger_closes_none_of_many_known_clients_that_come_back_at_once`, and `one_stranger_closes_known_clients.py`.
