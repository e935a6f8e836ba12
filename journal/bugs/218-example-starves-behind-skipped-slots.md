# 218: after a wipe, the Python example spends minutes on skipped slots

Status: fixed

**Found by** a model checking a record of clients' requests. It is [213](213-fill-starves-behind-skipped-slots.md) in the example, which has its own loop.

**How it shows.** The example calls History for each old `gap` in turn, and reads no live block meanwhile. Peers trimmed 19 of 35 missed blocks before it got to them.

**Fix.** A batch with over four gaps gets one call with `again` for all of them. The gaps are saved as missing, and the example's other thread asks about each later.

**Test.** `check_that_many_gaps_take_one_call`, in the example's check. The finder's script lost 8 to 19 of 35 blocks before, and none in two runs now.
