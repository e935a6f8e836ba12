# A relay on a chain with seats

## The problem

With 16 seats, a relay has fragments of many small slots at once. It sent each slot's by itself, so each cost a send to every one of 2,500 members.
Its queue was also shared by slot, and by what each slot cost for each of its packets. A hostile seat gets a fresh slot every 50 ms, and by sending ten times its share it has all the packets that it needs to look cheap.

## What was changed

- **A round's fragments are grouped by who gets them,** whatever their slots. The fragments of 16 slots take one send to each member, where they took 16. Slots differ only if the members do, or if a lane must leave out a leader in the relay's own zone.
- **With seats, each leader has one account, and packets buy it nothing.** The leader that has lately cost the least goes first, and the costliest loses fragments when the queue is full.
- **No leader fills the upload more than 10 ms ahead,** since nothing can pass what has been sent.
- **Every slot within eight rounds of the tip is in turn.** Before, only two slots were, so most seats' permits were dropped whenever the upload was 10 ms behind.

## Figures

`crates/relay/tests/seats.rs` runs the queue in virtual time, for a relay among 2,500 with 25 Gbit/s. Sixteen honest seats would take a third of that. Each cell is the time until an honest fragment has left the link: p50; p99 in ms.

| Four seats send so many times their share | 1 | 5 | 10 | 40 |
| --- | --- | --- | --- | --- |
| By slot: duty of the tree | 3.7; 6.4 | 4.8; 9.5 | 1,231; 1,839, and 21% lost | 1,913; 2,034, and 54% lost |
| By slot: duty by permit | the same | the same | 11; 40, and 9% lost | 14; 33, and 95% lost |
| By leader: either | 3.7; 6.4 | 4.8; 9.5 | 12; 15 | 12; 15 |

The rows by slot are the rule for one seat, at the same rate of packets. From ten times on, the link is overfull. The honest seats then lose no fragment, but they do wait 8 ms longer. That is the 10 ms by which the hostile ones fill the link.

## What was not done

These were reasoned, and not built.

- **Filling the link only 3 ms ahead** would save most of those 8 ms. But one fragment for 2,500 members takes 1 ms of 25 Gbit/s and 2.6 of 10, so a batch would then hold one to three. An overloaded relay would pay up to three times as many sends.
- **A longer wait for a batch.** A relay of mean stake gets a fragment every 6 ms at round load, so its wait of 2 ms gathers 1.3 and saves only a quarter of its sends. A wait of 10 ms would gather 2.7, and take half of the 20 ms that a round's excess may have. Busy relays gather more without waiting, since fragments queue during each round.
