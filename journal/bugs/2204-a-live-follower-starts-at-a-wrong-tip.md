# 2204: `follow --live` gives nothing after an RPC was far ahead

Status: fixed

Found by a model testing the journal's leads.

**How it showed.** `live_start_at_wrong_tip.py`. The RPC was 600 slots ahead for 2 s. The node logged every block, but the follower got 0 of 45, and no error.

**Cause.** The call's lowest slot was the tip, which nothing had borne out. A lowest slot never falls.

**Fix.** Under such a tip, a live call starts after the newest signed slot, if that is lower. With the first range its lowest slot rises to that slot or the tip, so it seeks no old ancestors. Clients already let it rise. [The rule](../what-bears-out-a-tip.md) lists the options.

**Tests.** `a_live_follower_gets_the_chains_blocks_while_the_first_tip_is_far_ahead`, the seeded test in `rpc_tips.rs`, and the script.

**Cost.** On an idle chain, the first batch's `from_slot` is below the tip. A client that changes node before any block has come gets the other node's blocks from there on.
