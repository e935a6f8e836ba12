# 13402: a failover in a cluster of one member begins a second chain

Status: fixed

A model testing [the new rule](../evidence.md) found it.

**How it showed.** A spare was set up while the chain was quiet, and took over. Its first block had no parent, though its primary had named the newest block, and still ran.

**Cause.** The only member went by its log alone.

**Fix.** It also goes by any block from before its log that its former primary or its spare has named. If the primary is dead, that block can't be checked, and the node offers no turn until the host names the parent.

**What is left.** The node remembers this only until it restarts, which is [bug 13005](13005-a-sole-member-forgets-that-its-chain-has-begun.md).

**Test.** `lone_failover_begins_second_chain.py`.
