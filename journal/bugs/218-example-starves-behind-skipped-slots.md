# 218: after a wipe, the Python example spends minutes on skipped slots

Status: open

**Found by** a model checking a record of clients' requests. It is [213](213-fill-starves-behind-skipped-slots.md) in the example, which has its own loop.

**How it shows.** The example calls History for each old `gap` in turn, and reads no live block meanwhile. Peers trimmed 19 of 35 missed blocks before it got to them.

**What is left to try.** One call with `again` for all gaps of a batch first, and the calls for single runs on the example's other thread. Nobody has tried it yet.
