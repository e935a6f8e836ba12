# 2510: a client never reaches a name whose first address is silent

Status: fixed

Found by a model testing followers and remote clients.

**How it showed.** `keelway follow` repeated `timed out` for 60 s, though the name's second address worked.

**Cause.** The addresses were tried in order under one limit of 10 s, and each try began with the first.

**Fix.** The next address is tried as soon as one fails, or after 250 ms beside it, as in RFC 8305. A share of the 10 s for each would not do, since a client with several nodes moves on after 2 s.

**Tests.** `a_silent_address_does_not_hide_the_next`, and `name_with_dead_address.py`.
