# 12602: `wait-restart --best` hangs with seats, and commands hang on a frozen node

Status: fixed

Found by a model testing a chain of one's own.

**How it showed.** With four seats, `wait-restart --best` waited for ever for "a gap of 0.00 ms". On a stopped process, `reload`, `set-identity` and `fetch` neither ended nor said a word, and `wait-restart` exited with 2.

**Cause.** Gaps were counted in slots, so one could lie inside a round, which the tip never enters. The three calls had no time limit.

**Fix.** A gap is made of whole rounds, and gaps are compared by time. The three commands ask for the status beside their call, and exit with 1 once that has had no answer for 15 s. A fixed limit would have cut off a large fetch. `reload` and `set-identity` also end after two minutes, and say that the change may still take effect.

**Tests.** `a_gap_among_seats_is_made_of_whole_rounds` and `commands_exit_with_1_on_a_frozen_node`.
