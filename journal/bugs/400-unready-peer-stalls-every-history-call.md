# 400: a peer that stays "catching up" costs every History call 20 s

Status: fixed

**Found by** a model testing the fix of [321](321-peer-catching-up-counts-as-lacking.md).

**How it showed.** One of four members had `tip = host` and no tip. Each History call over a skipped slot took 21 s, and a fill of a wiped node 22 s in place of 0.4 s.
With five fills the waiting calls held all turns, and 14 of 17 fetches of a logged block got `busy`.

**Cause.** Each call gave that peer its own 20 s.

**Fix.** The peer ends the waits itself. Once it has been unready for too long since its start, it gives transfers an answer of the wrong kind, which every version counts as a peer that is down.
That is after 20 s if it has no tip or has reached nobody, and after 60 s if it is catching up, since a sound start can spend 30 s on peers that have failed.

| Option | Why not |
| --- | --- |
| The asker remembers since when each peer has been catching up | A node that has just started pays the 20 s again, and that is when fills run. The asker can also miss that the peer was ready in between, which brings 321 back. |
| A new kind of answer | It needs a new protocol version, for the same effect. |

**Test.** `a_node_that_never_gets_a_tip_stops_telling_transfers_to_wait_for_it`. On real processes `waiting_peer_stalls_history.py` passes, and the fill takes 0.4 s.
`waiting_peer_shuts_out_fetches.py` still fails as written, since it begins 7 s after that peer's start: 5 of 35 fetches get `busy`. Begun at 20 s it had 1 of 43, and at 24 s none of 45.

**Cost.** Until those times calls still wait, as 321 needs, and five that wait hold all turns. Past those times, a block that only the unready peer holds is `not_found`, as if that peer were down.
A peer of 0.5.0 that stays unready, or a lying one, still costs each call 20 s, like any peer that takes connections and does not answer.
