# 2008: an API client pins several times its share of memory

Status: fixed

Found by a model testing the guards on each port, at 6c29d806.

**Trigger.** A client opens a reflection call and reads no answer, so the service stops reading the request. The client goes on with small DATA frames, each followed by 16 kB that HTTP/2 ignores.

**How it showed.** 44 connections grew the process by 260 MiB, against the port's 60. On the Unix socket, one program took it past `memory-limit`.

**Cause.** In the `h2` crate, a frame's payload is a slice of the read buffer. A frame that waits keeps that whole buffer alive, while the flow control window counts only its own bytes.

**Fix.** No frame waits any more. A stock service's request is copied as it comes, up to the 4 KiB that such a service may get, and the rest is discarded. Keelway's own requests were always read at once.
A connection also used to keep its turn after any long read with few frames, so up to 128 buffers could pile up before the call's task ran. Now only large DATA frames keep the turn, and those fill their buffers.

**A wrong guess.** Dropping frames of unknown types before the library sees them would have passed the script. But any frame serves as filler, such as a large request on another stream.

**Tests.** `no_frame_waits_for_a_stock_service_that_has_stopped_reading` times out without the fix. `only_large_frames_of_requests_are_bulk` holds the rule for turns. The script is `unread_frames_pin_memory.py`.
