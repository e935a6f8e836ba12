# 12002: a member with an empty log begins a second chain

Status: fixed

Four models testing the real programs found it, one by the steps of the manual alone.

**How it showed.** The chain's last block was over a window old. A member that started late or was wiped got a yes with no parent, and the others built on its block. Every earlier block left the chain, and an honest leader could be accused.

**Cause.** `MayLead` and `Produce` took "my log has no block" for "the chain has none". A new log is owed only its first window.

**Fix.** Each list names every seat's newest block, however old, and the node fetches and checks it. It offers no parent only if it knows of no block, and two thirds of the members have listed none. See [the rule and its cost](../evidence.md).

**Tests.** `empty_log_begins_second_chain.py`, and `a_chain_is_new_only_once_two_thirds_have_listed_no_block`.
