# 12209: a run of absent Alpenglow leaders outruns the window

Status: fixed

Found by a model testing the node, which measured Agave 4.4.0 to skip a turn of four slots in 400 ms plus one slot's time.

**Cause.** No block comes meanwhile, so the tip stands still. The window then grows by the chain's pace and an eighth, and skipped slots pass at twice that pace.

**Fix.** Under Solana's rules, the window grows at least at the pace of skips while the tip stands still.

**Cost.** At 400 ms, a silent host or RPC admits early slots 1.8 times as fast.

**Test.** `under_solanas_rules_the_window_keeps_up_with_skipped_turns` in `keelway-ledger`.
