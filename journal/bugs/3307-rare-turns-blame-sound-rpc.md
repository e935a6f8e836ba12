# 3307: a sound RPC is called "far ahead" after each rare turn

Status: fixed

Found by a model testing the fixes of the tip, epochs and observers.

**How it showed.** `rare_turns_blame_sound_rpc.py`. With turns heard 160 slots apart, `status` and the log warned after each. No block was lost.

**Cause.** The slot that two leaders have reached is then a whole turn old. It refuses a far tip for 16 slots after it rises, but the exception for a tip at the newest block lasted for only 4.

**Fix.** The exception lasts as long as the refusal, for a tip that the newest block and the time since it explain.

**Tests.** `a_sound_rpc_is_not_called_far_ahead_however_rare_the_turns`, and the script.

**Cost.** One block that is signed in step with an RPC that is ahead spares that RPC the refusal for 16 slots, up from 4.
