# 10442: Python's `produce` with `seconds=math.inf` never makes a block

Status: fixed

Found by a model that tried the limits of grpcio's timeouts.

**How it showed.** Each call ended at once with `Deadline Exceeded`, and the client tried again for ever.

**Cause.** The time that was left became the call's timeout, and grpcio 1.86 takes infinity for a time that has passed.

**Fix.** One call has at most a day.

**Test.** `produces_with_no_limit_on_its_wait`.
