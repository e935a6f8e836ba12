# 13105: an observer's gap says that nobody has blocks which members hold

Status: fixed

Found by a model that checked a record of clients' requests.

**How it showed.** The History of an observer or a spare gave one gap, with no unreachable peer, for three blocks that members held and a lost parent just above them. The same node then fetched one of the three by its id.

**Cause.** Such a node can ask all members only for a block whose id it knows. It took a gap with an id for one that all members had been asked about, but the id is only that of the gap's last slot.

**Fix.** The members count as asked only if the gap is that one slot. It costs nothing.

**Test.** `observers_gap_denies_held_blocks.py`, on an observer and on a spare.
