# 3603: a node that is catching up does not ask for the slots that its window jumps over

Status: fixed

Found by the simulator's seed 912536, at 49319089.

**How it showed.** A liar kept a node catching up. Its host then moved the tip on by more than a window. The node gave a `gap` for eight blocks that two peers held, and got them as `late` 18 s after the jump.

**Cause.** A survey is due when the window starts above the last slot that was polled. But a node that is catching up polls the new window earlier in the same step, which hid the jump. The sweep would have made up for it, and waits until the node is ready.

**Fix.** The poll itself notes that it has passed over slots, and that stands until a new survey begins. It also covers a jump while a survey is under way.

**Wrong guess.** That any poll can come first. A ready node surveys before it polls, so the first test and script passed without the fix.

**Tests.** `a_node_that_is_catching_up_asks_for_the_slots_that_its_window_jumps_over`, and `window_jumps_over_blocks.py`.

**Cost.** One survey of each partner after such a jump.
