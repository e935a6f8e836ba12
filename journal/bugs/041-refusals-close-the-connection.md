# 41: some hundred `busy` refusals close the connection, and its subscription

Status: fixed

**Found by** a model trying the known limits on real processes.

**How it showed.** GOAWAY `too_many_data_frames` after 262 refused calls whose message came after their headers.

**Cause.** A refused call's body was dropped. The `h2` crate charges each small frame to the connection, and refunds it only when it is read.

**Fix.** Every request's body is wrapped, and what is left of it when it is dropped is read and discarded, for up to 10 s. That covers refused calls and connections, unknown services and the stock ones.
Reading before the refusal would be simpler, but a caller that waits for an answer before it ends its request would then wait those 10 s.

**Test.** `calls_that_are_answered_before_their_message_do_not_end_the_subscription_beside_them`, seen to fail with the fix taken out.

**Scripts.** small_frames_end_subscription and busy_calls_end_stock_subscription pass.

**Cost.** One small task for each such call, within the connection's limit on streams.
