# 206: the simulator refuses a `lost` that its consumer asked for
Status: fixed

**Found by** the simulator's seed 5784.

**How it showed.** A consumer with `gap_if_too_old` began at the oldest of a log that had never trimmed. A trim overtook it, and the check called its `abandoned` as `lost` out of order.

**Cause.** The check was wrong. It allowed a consumer's own events after a start in the middle of a log, a change of log or a fill, but not after this trim. The contract prescribes that event.

**Fix.** The check allows them once a consumer that asked for gaps gets one from a log that has trimmed. Nothing changes for a consumer that did not ask.
