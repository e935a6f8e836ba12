# 11001: a node is ready before its host has set a tip

Status: fixed

A model reading the code found it, and another showed it.

**How it showed.** A lone node with `tip = "host"` answered 200 on `/ready` with no tip. With several seats, `MayLead` offered slot 1.

**Cause.** Until the first `SetTip` the tip is slot 0, and a node that knew that slot's leader took it for a new chain.

**Fix.** No tip, no readiness. A host must now call `SetTip` before it waits for `/ready`.

**Test.** `a_node_is_not_ready_until_its_host_has_set_a_tip`.
