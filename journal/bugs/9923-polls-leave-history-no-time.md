# 9923: with many seats, polls leave History little of a peer's time

Status: fixed

Found by a model testing several proposers. No release had it.

**How it showed.** In a healthy cluster of four with 16 seats at 50 ms, History of 3 s of the chain took 10 to 35 s if one seat was empty or hostile.

**Cause.** A peer charged 10 µs for each polled slot, so 230 ms for a window, and transfers get only what polls leave. An empty seat has History list 256 rounds more, and a hostile one adds polls. Two wrong guesses came first: a fetch for each missing parent, and a wait for each gap. Times for each line showed stalls between blocks.

**Fix.** Polls are priced by rounds, which is 31 ms for that window. Work that takes longer is still charged in full. One run each on a busy machine, with an empty seat, unfinished blocks and false parents: 34, 34 and 36 s before, and 3.5, 5.5 and 4.0 s after. Earlier runs without the fix took from 2.3 to 24 s.

**Test.** `a_poll_of_a_window_of_many_seats_holds_up_no_transfer`.
