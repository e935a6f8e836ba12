# Epochs from the host and from an RPC

Version 0.6.0 needed a program to set its tip, and a schedule file for each epoch, which is each day at 200 ms. Now `SetEpoch` and
`--rpc` feed one store (`crates/epochs`) through one function (`add_epoch` in the node). The calls were checked against Agave's
`rpc/src/rpc.rs` at 0f568ef64a, and run only against the mock in `crates/keelway/tests/epochs`. No real RPC has been asked.

## The request and the file

| Option | A real epoch | Verdict |
| --- | --- | --- |
| a key for each slot | 14.7 MB | over the 4 MiB of a stock gRPC client |
| a key for each turn of four slots | 3.7 MB without stakes | barely fits, and fixes the turn's length |
| each validator once, and an index for each slot | 1.1 MB with 5,000 stakes | chosen, and the file holds the same message |
| log records in place of files | | The log trims after minutes, and an epoch must last for days. It would also need a new log format. |

Only leaders stay in memory, 335 kB for that epoch. The clock's tip rests on every past change of slot length, so a new file inherits
the changes of the files that it displaces.

The sources are layers: the RPC's epochs, the host's over them, and files on top. A reload still refuses to change a live slot's leader
from one file to another, but a better layer takes over at once, since keeping the old leader would deliver blocks that the host has
just called wrong. The check of logged sets that a corrected restart already had covers this too. Tried with a loose fragment and with a
whole set of the old leader, a consumer got `abandoned: diverged` and no bytes. The loose fragment also raised the counter of
equivocations by one, with no event.

## Stakes

| Source | Fixed for an epoch? | Verdict |
| --- | --- | --- |
| `getVoteAccounts` | No. It reads the bank's present vote accounts, whose identities can change, and can't name an epoch. | not used |
| `getVatActiveSetRankMap` | Yes. It reads the epoch's own stakes, also for the next epoch. | chosen |
| counts of leader slots | Yes, and every RPC has them. A validator that drew no slot has none. | stands in until the exact ones come |

Leaders are stored first, so a failing stakes call never costs a block. The cost is a second download of each schedule. Two nodes
differ in stakes if only one's RPC has the rank map. Their `stakes_fingerprint` shows it, and nothing routes by these stakes yet.

## An RPC that is behind

Passing `getSlot` to `SetTip` is the obvious way, and it loses blocks. An RPC that is down is harmless, because a silent tip stretches the
window. One that lags but moves keeps the tip fresh, and the window ends 6.4 s after it. `WindowTracker::offer_tip` has two rules:

1. A slot that is well below what leaders have signed is ignored, so the tip goes silent.
2. After a silence, a slot raises the tip but keeps the time that it has not made up for. New signatures around it clear that time, so a
   halt or a slow chain leaves no lasting debt.

With both rules taken out, `an_rpc_that_falls_ever_further_behind_costs_no_block` and
`an_rpc_that_comes_back_behind_does_not_pull_the_window_back` fail.

A first start has nothing to compare with. It relies on `getHealth`, so an RPC that lags but calls itself healthy still misleads it.
Starting with a stretched window would cover that, but every node without traffic would then call its RPC behind.

The tip never goes back, so a slot past the window is asked for twice, and counts only once its epoch's leaders are stored.

## The rest

- The log already holds the chain version, so a restart reads it there, and `log reset` makes the node ask again. The version has only 16
  bits, so the RPC's epochs also carry the genesis hash.
- HTTP is hyper with hyper-rustls, since the node already has hyper, rustls and ring. A blocking client could not be cancelled at a
  stop. Roots are the system's.
- Filtering a secret out of a server's text would miss its encodings. So no such text is printed, not even by way of serde's errors,
  which quote values.

## Costs

Measured on a development build and three cores of a busy machine, with a mock whose epochs have 432,000 slots and 5,000 validators.

| What | Figure |
| --- | --- |
| a start with 3 stored epochs, median of five | 39 ms |
| a start with the full store of 25 | 157 ms |
| the idle node's peak memory after 30 epochs | 74 MB |

If those 5 ms for each epoch come to matter, old epochs could be read after the start, as old schedule files are.

## Wrong guesses

- A test waited in vain for exact stakes. The guess was that one trouble hid another in the status, which was true and is mended. The
  cause was that the last epoch's stakes were never asked for.
- Making `schedule` optional also let `schedule = []` through, which an operator's test caught. That is refused as before.
