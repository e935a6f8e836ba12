# 2212: the epochs of a long outage are never asked for

Status: fixed

Found by a model testing epochs and the RPC.

**How it showed.** `missed_epochs_never_fetched.py`. A member was down while four epochs turned. A whole epoch ended in a `gap`, and its blocks never came.

**Cause.** The node asked only for the neighbours of the RPC's epoch.

**Fix.** It goes back through every epoch that it lacks, to its oldest stored one or the window's tail, until the RPC has none. Agave keeps ten. It asks for none that the store has let go, unless the root reaches it.

**Tests.** `the_epochs_of_a_long_outage_are_asked_for`, and the script.
