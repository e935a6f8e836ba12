# 782: every RPC calls itself healthy and lags from the start

Status: fixed

It was the second half of [bug 781](781-early-signers-move-a-lone-nodes-tip.md), and was in no release.

**Trigger.** Over two thirds of the members start on RPCs that call themselves healthy, but lag by more than `window-ahead` from their first reply. Or a lone node's only RPC lags so by over 2,048 slots.

**How it showed.** `wrong_rpc_costs_blocks.py how=first-lags far=100 peers=2 all=1`. The nodes refused 38 of 46 blocks as too new, until the RPC had caught up.

**Cause.** Nothing that the node admitted could show the lag. We had looked for the evidence only among packets, but the RPC itself has it: the chain's clock account says when its slot was made.

**Fix.** While its first tip is untested, the node reads that account. If the slot is old, the tip goes on trial for as many slots as have passed since, on members too.
The trial's rules against early signers then apply, since the chain's clock or the node's may be what is wrong. A member does not name a block of the trial as its newest.

| Design | The RPC lags | And old blocks are sent in step with it | The chain's clock is 15 minutes slow, and liars sign early |
| --- | --- | --- | --- |
| Before | 38 of 46 lost | not run | no effect |
| The tip counts as old, like a silent host's, until a block comes on time (not committed) | none lost | 36 lost | 25 false gaps |
| A trial | none lost | none lost | no false gap, but a member without an RPC stayed unready, and a restarted one's tip jumped by 794 |
| **A trial, whose blocks are not named as the newest** | none lost | none lost | no effect |

The mock had no clock, so it gained one. The build from before the fix still fails on it.

**Options not taken.** `getBlockTime` fails on an RPC that keeps no transactions (Agave at 0f568ef6, `rpc/src/rpc.rs`). A trial for all members after each start was [bug 780](780-early-signers-during-a-tips-trial.md).
Checking a sample of the refused packets takes minutes on a real schedule, by estimate, and loses the blocks until then.

**What it needs.** An RPC that refuses `getAccountInfo`, or gives a false time with its false slot, shows no lag this way. Agave serves that call wherever it serves `getClusterNodes`, without which the node does not start.
