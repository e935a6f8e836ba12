# 319: fills keep all turns

Status: open

**Found by** a model checking a record of clients' requests, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** Four or more fills of one node each have about 100 missing runs.

**How it shows.** Other calls of History and fetch get `busy` for up to a minute.

## The tester's record

- Kind: availability, small. No promise says that turns are fair; docs/api.md says only that no one process can use them up. Listed since it starves the validator's own FetchBlock.
- Trigger: a chain with many skipped slots and a few blocks that nobody has, so that each fill has about 100 "missing" runs, and asks for each in a call of its own, back to back, round after round.
- Got: 35 s after the last fault, 25 tries in 5 s all got `busy` (seed=602 nodes=3 host=1 pace=0.15 secs=70: 2 of 3 runs; seed 608). The calls are not hung: their connections turn over. Cores were shared, so calls took 0.1 to 0.3 s.
- Fix: let a refused caller queue for a turn, or let a fill ask for its missing runs in one `again` call and pause in proportion to the round's time.
