# 3021: naming the address that an observer has followed shuts out both upstreams

Status: fixed

Found by a model testing the changes of 0.7.0.

**How it showed.** An observer had followed a failover. Its operator added the spare's address as a second `upstream`, and each name was then refused for the other. No release had the fault.

**Cause.** A name kept others from the address where it was last, whether it had a connection there or not.

**Fix.** A node goes to the name that has its address and its key, or else to the first that calls it, for as long as that connection lasts. The fix of bug 3004 had passed the script already, by going on to the named address. Dropping the stored move was the next idea. But if the second name has the spare's old key, only the move still leads to that node.

**Test.** `naming_the_address_to_which_an_upstream_was_followed_shuts_out_neither`, and `observer_names_followed_address.py`.
