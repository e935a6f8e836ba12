# 2007: taking the last key out of `observer-keys` opens the node to everyone

Status: fixed

Found by a model testing the node's guards.

**How it showed.** An operator removed the only key, which left `observer-keys = []`, and reloaded. That key and a stranger each got a place, and another member's address.

**Cause.** An empty list stood for "not set", which means anyone.

**Fix.** The setting is an `Option`, so an empty list is a list and allows nobody. A reload applies a list even if it also sets `observers = 0`, which itself needs a restart. The other lists were read for the same mistake: an empty `spares`, `upstream` or `forward-to` grants nothing, and an empty peer list is refused.

**Test.** `taking_the_last_key_out_of_the_list_leaves_nobody_a_place`, and `withdrawn_access_stays.py what=key`.

**Cost.** A config that spells out `observer-keys = []` now feeds nobody. A Rust host that sets the field wraps it in `Some`. A flag beside the `Vec` would have spared that, but a host that empties its `Vec` would then still open its node.
