# 782: every RPC calls itself healthy and lags from the start

Status: open

It was the second half of [bug 781](781-early-signers-move-a-lone-nodes-tip.md).

**Trigger.** Over two thirds of the members start on RPCs that call themselves healthy, but lag by more than `window-ahead` from their first reply. Or a lone node's only RPC lags so by over 2,048 slots.

**How it shows.** `wrong_rpc_costs_blocks.py how=first-lags far=100 peers=2 all=1`. The nodes refuse the newest slots as too new until an RPC has caught up. `status` fails with `wrong_tip`, and a leader's host is told that its slot is outside the window.

**Cause.** Nothing that the node admits can show the lag.

**What was tried.** Admitting every later slot after a start ([bug 662](662-a-wrong-rpc-misplaces-the-window.md)) ended this. But liars could then pick a window in which they lead a third, which gave false gaps,
unready members and lost blocks with a sound RPC ([bug 780](780-early-signers-during-a-tips-trial.md)). That is worse, so the trial was narrowed again.

**Reasoned, and not built.**

- A trial for members while no block comes on time by the RPC. Where few validators run Keelway, that is most of the time, and bug 780 returns.
- Checking a sample of the refused packets, and believing a slot once the leaders of half of several thousand slots have signed that far. Liars can't fake that. By estimate it takes minutes on a real schedule, and the blocks until then are lost all the same.
