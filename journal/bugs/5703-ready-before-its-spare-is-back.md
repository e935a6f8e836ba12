# 5703: a restarted member denies what its spare holds

Status: fixed

Found by a model checking a record of clients' requests. 6c29d806 has it too.

**How it showed.** For up to 0.5 s after a clean restart, a member and its peers said `not_found` of a block that its running spare held. It also showed once as a cut healed, and once at a `set-identity`.

**Cause.** A member knows only the spares that have greeted it in the last 3 s. It took their silence for their absence, even when it had been away itself.

**Fix.** After a start, a takeover or the end of a lease, the node is not settled until each awaited spare follows it, or 3 s have passed since its next contact with a member. Counting from that contact covers a cut of any length. It awaits its named and inherited spares, those whose leases ended, and a node with its own key if it has moved or taken over.

Until then, History waits before it picks whom to ask, and a fetch that finds nothing waits and searches again. A list or an empty answer for a peer's transfer waits up to 1 s, and then becomes "catching up".

**A wrong guess.** A peer of 0.6.0 still said `not_found`. That wait of 1 s was added in the belief that 0.6.0 takes "catching up" for a refusal. It does not, and the wait changed nothing: see [bug 5706](5706-old-peers-transfers-count-as-repair.md). A node that reaches no member for 4 s waits no longer, and refuses as any node that is cut off does.

**Not chosen.** A later readiness would hold up live blocks, and would not cover a cut. To call a spare's last address for ever would make a vanished spare slow down every call.

**Cost.** With a spare that does not show up, History and `not_found` wait about 3 s, once, at the member and its peers. A fetch at a member that finds its block does not wait. The lookups of its spares and observers do.

**Not covered.** After a restart, a member that has never moved or taken over does not await a second node with its own key, since nothing in its folder tells of that node.

**Tests.** `ready_before_spare_is_back.py`, and `a_member_that_was_away_settles_once_its_spare_is_back_or_has_had_its_time`.

**Since 0.8.0.** [The three answers](../has-lacks-or-does-not-know.md) have replaced this fix, and its Rust tests. The scripts are unchanged.
