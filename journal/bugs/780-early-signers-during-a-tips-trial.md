# 780: leaders who sign early during a tip's trial cause false gaps, and keep members unready

Status: fixed

It came with the fix of [bug 662](662-a-wrong-rpc-misplaces-the-window.md), and was in no release. That fix had been tested only on lone nodes, and only with early signers near the tip.

**Trigger.** After each start with `--rpc`, the node admitted every later slot of its schedule for a window's time. A leader signs a slot that is minutes or days ahead. The RPC is sound.

**How it showed.** On four members, three of them on an RPC:

- One leader was enough to keep all of them unready, as "838 slots behind its peers". Each had logged the early block and offered it to its peers, who rightly believed that so many could not all lie.
  That also hit the member whose host sets the tip.
- Two leaders who led three fifths of one far stretch moved the tip there. Consumers then got a `gap` for the hundreds of slots in between, and each block only as `late`. That held for lone nodes too.

A lone node also lost 87 of 124 honest blocks, and filled its memory, while one leader sent 172,200 tiny blocks of two epochs at 6,000 packets a second.

**Cause.** The rules on signatures assume that liars lead at most a third of a window. That holds for the one window that the tip picks. A trial let the liars pick one out of two epochs.

**Fix.**

- A member has no trial. If its RPC lags, its peers show that, by the inquiry that already tells it that it is behind. It then admits slots up to the newest that more peers have than can be liars.
  It admits none past that one, or a liar could move two halves of the cluster ahead by turns. Repair brings what it turned away meanwhile.
- A lone node has nobody to ask, so it keeps the trial. But the trial reaches only 2,048 slots, like a host that has been silent for a quarter of an hour. And the node gives up on no slot past the RPC's own, plus the time since the RPC gave that.

`early_signers_after_start.py` had 52 false gaps on three members and on a lone node, and has none now. `wrong_rpc_costs_blocks.py how=first-lags peers=2` checks the member whose RPC lags.

**Cost.** A lone node whose RPC lags gives its gaps and expiries that much later, and refuses the newest slots if that RPC calls itself healthy and lags by over 2,048 from its first reply. If two thirds of the members start on RPCs that all lag by more than `window-ahead`, nobody shows the lag.
They then refuse the newest slots until the RPCs have caught up, and a leader's host is told that its slot is outside the window.

**Options not taken.** Hiding early blocks from peers leaves the moved tip. A trial that admits only one window ahead gives up RPCs that lag by minutes.

What is left on lone nodes is [bug 781](781-early-signers-move-a-lone-nodes-tip.md).
