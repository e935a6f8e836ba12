# 5704: a restarted member denies what a moved member holds

Status: fixed

Found by a model checking a record of clients' requests. 6c29d806 has it too.

**How it showed.** The only holder of a block had moved, and the list kept its old address. Another member restarted, and said `not_found` for about 0.2 s.

**Cause.** The node was ready before it had followed the move again, and took the old address's refusal for the member's being down.

**Fix.** The rule of [bug 5703](5703-ready-before-its-spare-is-back.md), with the same 3 s. The node is not settled until a peer has told it of moves, and it has followed each that this peer, a record or its own folder names. It also tries the folder's addresses at once. Before, it tried only those of its voters.

**Cost.** A start makes a few greetings for each moved member. If such a member is down, or a peer reports a false move, History and `not_found` wait up to 3 s after the start.

**Not covered.** Among over 128 members, reports are followed slowly. So a node that was down during a move may need more than the 3 s to learn of it.

**Tests.** `ready_before_move_is_known.py`, with History and with a fetch.

**Since 0.8.0.** [The three answers](../has-lacks-or-does-not-know.md) have replaced this fix, and its Rust tests. The scripts are unchanged.
