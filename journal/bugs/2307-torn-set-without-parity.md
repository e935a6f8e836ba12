# 2307: a torn set can't return from its data alone

Status: fixed

Found by a model testing power cuts.

**How it showed.** A block of 16:20 sets came as data alone. Its torn set stayed torn when the same fragments came again.

**Cause.** Such a set needs its first parity index. The sequencer gave that hint only for sets that are not logged.

**Fix.** It gives the hint for a torn set too, from the set's row.

**Tests.** `a_torn_set_comes_back_from_its_data_alone`, and `torn_set_without_parity.py`.
