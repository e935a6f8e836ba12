# 9020: a node on files or a host is ready without a tip and its leader

Status: open

Found by a model checking the fix of bug 8007.

**How it shows.** The contract says that no node is ready without a tip and a leader for it. `chain_verdict` enforces that only where an RPC or a trusted upstream gives the tip.

**Why it is left.** Hosts and test rigs that were written for 0.7.0 wait for `ready` before their first `SetTip`, and would wait for ever. That half needs an upgrade step, or a change of the contract.

**A fix left to try.** Be unready once the tip is known and has no leader, whatever its source. That stalls no host, and covers a schedule that has run out.
