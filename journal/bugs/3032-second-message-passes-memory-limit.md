# 3032: a request's second message is decoded outside every quota

Status: fixed

Found by a model testing the fix of [2008](2008-unread-frames-pin-memory.md).

**Trigger.** A reader sends `Follow` an empty message, and then a second of 4 MB of empty entries.

**How it showed.** The process grew by 175 MiB, where the port's part is 60.

**Cause.** The node counts the entries of the first message. The gRPC library decodes a second one before it refuses it.

**Fix.** Any byte after the first message is refused as it comes. The `filled` list of `Subscribe` is now counted before it is decoded too, as the other lists were.

**Tests.** `second_message_passes_memory_limit.py`, and a case in `a_request_that_is_too_large_or_no_message_is_invalid_and_takes_no_effect`.
