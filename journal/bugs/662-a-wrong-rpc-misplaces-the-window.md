# 662: an RPC that stays wrong puts the window in the wrong place

Status: fixed

It is what [bug 650](650-rpc-far-ahead.md) leaves. A model that tested `--rpc` found it.

**Trigger and how it showed.** `wrong_rpc_costs_blocks.py` runs a lone node on a mock RPC, with 46 blocks and a window of 10 slots behind.

| The RPC | Blocks lost before the fix | Its tip once the RPC is mended |
| --- | --- | --- |
| stays 600 slots ahead amid the blocks | 28 | stays wrong |
| jumps during a halt, and the node restarts | 38 | stays wrong |
| creeps ahead by 12 slots a poll, which no report had named | 38 | stays wrong |
| is 600 slots ahead from its first reply | 46 | stays wrong |
| lags by 600 slots from its first reply | 38 | right |
| is right (control) | 0 | right |

**Cause.** The RPC's word alone shut slots out. Only fragments inside the window could outweigh it, and it had just put them outside.

**Fix.** A slot is refused only if the RPC and the signatures both rule it out (`tracker/rpc_tip.rs`).

- The window's tail, expiries and gaps go by a tip at most half a window past the slot that over a third of the leaders have reached.
- A first tip is on trial: every later slot is admitted until such a slot has been known for one window. A lag that shows then counts as the tip's age.
- A tip that would shut out live blocks is refused for as long as they come, but its slot is admitted. So old blocks that someone sends again cost no live one.
- The tip falls back to an RPC's slot that live blocks bear out.

**Options not taken.** The first proposal, a tip that falls back once every RPC is far below it, loses all blocks until the RPC is mended.
Checking a sample of the packets outside the window would lose those that come before the verdict. Letting signatures alone move the tail would hand it to liars who lead a third of some far window.

**Cost.** While no blocks come, the tail stays where they ended, as it does for a silent host. During the trial, a leader can send its later slots early,
and a new node takes old blocks that anyone sends again. Repair does not look for those, or a new member would fetch a whole epoch.
The early slots cost more than was thought: see [bug 780](780-early-signers-during-a-tips-trial.md), since which only lone nodes have a trial.

**Two leads of the same kind.**

- Wrong leaders stayed in force. The node now asks again while no blocks come. It keeps the stored leaders if the new ones contradict a fragment that it has, or
  a wrong RPC could end good blocks as `diverged` during a halt. A schedule that is wrong only in scattered turns is not asked for again, since blocks keep coming.
- Two early signers made a sound RPC count as behind, and stopped the tip. The tip now follows the RPC, and only over a third of the leaders, or time, call it behind.

**The tests of `SetEpoch` and the RPC** were then run with each of 23 defences taken out. Two passed without theirs. One is now stricter: no test had
changed the chain version just before an epoch was stored. The other, of an RPC that crawls, still passes if an outrun tip does not age. With the mock's three leaders,
a third of them show the lag at once, and that stretches the window too.
