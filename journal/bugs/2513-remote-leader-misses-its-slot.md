# 2513: a remote leader's calls are refused, and its block misses its slot

Status: fixed

Found by a model testing followers and remote clients.

**How it showed.** With a round trip of 20 ms, a 4 MB block took 1.7 s to submit. With three calls of 3.9 MB open, 3 of 9 were refused as `busy`.

**Cause.** A TCP connection had the Unix socket's window of 128 KiB, which also bounded its memory. And one address could hold only 12 of the host's 16 MiB, which is less than three such calls take.

**Fix.** Over TCP the window is 32 MiB, and memory is bounded where the socket is read: a connection's turn ends after 32 KiB, and each call takes in its frames between two turns. The rest waits in the kernel.
The host's requests may use all of its 16 MiB. They have a deadline, so they can't leak. Its connections and streams keep the share for one address. The 4 MB block now takes 0.16 s.

| Not built | Why |
| --- | --- |
| Widen the window once the token is seen | hyper sets it only before the handshake |
| Charge each connection for a wide window | The 32 that have shown no token would take a gigabyte |
| Give the host 32 MiB | The port would take more of `memory-limit`, and a node that starts today might not |
| Let a call wait for room | Its unread frames would each keep a read buffer alive, uncharged |

**Cost.** More turns for a large request. A host whose followers hold over 1.5 MiB can still get `busy` for the third of three calls of 4 MiB. Three of the Rust client's calls fit beside the longest list.

**Tests.** `a_remote_leaders_calls_wait_for_no_round_trip`, `a_remote_leader_that_follows_can_have_three_of_the_largest_calls_open`, `two_turns_amid_a_large_request_read_no_more_than_a_connection_pays_for`, and `remote_leader_misses_its_slot.py`.
