# 6403: a member that was paused or cut off denies a moved member's blocks

Status: fixed

Found by a model checking a record of clients' requests.

**How it showed.** A block's only holder moved or took over while another member was away for 2 s. For up to a second after its return, that member said `not_found`, and its History passed over the slot.

**Cause.** It had missed the move, and took the old address's refusal for the holder's being down. The rule of [bug 5704](5704-ready-before-a-move-is-known.md) held only after a start or a takeover.

**Fix.** A member that has had no request or answer from another for 1.5 s denies nothing. At its next contact it asks three peers for moves and follows them, for 3 s at most. A move that it follows meanwhile voids its open searches: a fetch searches again, and History ends with `catching_up` at its next empty slot. Lookups for observers and spares keep to the same rule.

**What failed.** With only that, a pause and a takeover still gave `not_found` in 4 runs of 8. A move that comes by a note is published up to 50 ms later, and until then a search could use the connection to the replaced node. Such connections now end at once.

**Not chosen.** A whole reunion after each silence would void every open search. A slow link has such silences all the time, so its member could never say `not_found`. The 4 s after which a node says that it is cut off are too long, since a member tells of its move for only 1.5 s.

**Cost.** Three greetings after each silence. A denial waits for them, and a fetch that ends meanwhile searches again.

**Not covered.** A member that still hears from some other member while it misses a move notices no silence. It learns of the move from its routine greetings, one every 3 s. Among over 128 members, reports are followed slowly, as in bug 5704.

**Test.** `absent_member_denies_block.py`, with a cut and a move, and with a pause and a takeover.

**Since 0.8.0.** [The three answers](../has-lacks-or-does-not-know.md) have replaced this fix, and its Rust tests. The scripts are unchanged.
