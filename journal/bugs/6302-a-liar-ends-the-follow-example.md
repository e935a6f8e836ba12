# 6302: a lying leader makes follow.py exit

Status: fixed

A model testing the streams found it.

**How it showed.** Every third slot had five kinds of conflict. After 14,100 slots follow.py ended with `invalid`, since its list had over 32,768 entries.

**Cause.** It raised its root at 20,000 blocks, but the node counts conflicts and begun versions too.

**Fix.** It lists its conflicts, and raises its root by the count of all three.

**Cost.** Beside such a liar it keeps about 4,300 slots, and not 15,000.

**Elsewhere.** By reading, the Rust client, `keelway follow` and the feed of entries all count with `Inventory::entries`, as the node does. The quick start's program kept 10,000 slots, in which a third of the leaders could make over 32,768 entries. It now keeps 8,000.

**Test.** `follow_example_dies_beside_liars.py`.
