# Whole blocks from Solana's validators

## The problem

Repair from validators fed shreds to the packet path. That path takes nothing of a closed slot, and one version of an open one. So three kinds of final block never came: one whose slot had ended (12201, 11034), one that the switch to Alpenglow had made again (12202), and one with odd parity (12207).

## Options

None of the first three was built.

| Option | Why not |
| --- | --- |
| Reopen a closed slot for packets | Closing is what bounds memory and keeps a set from being delivered twice. It also gives no second version. |
| Ask only for the parents that blocks name | The ancestry drops a debt once its gap is told, so the list would have to be stored, in a new record. |
| Spread a block's requests over validators, as repair does | Validators may hold different versions, and under Solana's rules a break in the chain is tolerated, so the node would splice them. |
| **Download the block from one validator, and give it to the log as a peer's block is given** | Chosen. |

A download costs one request for each data shred, as repair does, and one validator gives at most 2,000 a second. Nothing is stored: the slots to ask about are those that want a late block, which the log already knows.

## The switch to Alpenglow

The first shred of a slot's new version comes before any other sign of the switch, and it proves that the leader signed two versions. Only its block's first bytes say whether that is a lie.

- Asking the RPC for the switch's slot would leave nodes without one out.
- Taking the new version at once and judging later would change what every Tower equivocation does.
- Holding every Tower conflict back until the chain goes on would delay all of them, and lose them on a halted chain.

So only a conflict that the switch could explain is held back. Agave sends a header as a set of its own. The erasure code is linear, so every shred of such a set, data or parity, is zero past the header's 54 bytes, and one shred with anything there is a Tower block's. Two sets that chain to the same root are also of one protocol.

The first try accused a leader all the same: a discarded Tower child names its parent's discarded version, which gave `parent_root` once the new version was logged.

That try also let the slot decide alone. A rival shred put it in doubt, and any whole version with a header replaced one without. A model testing it broke that three ways within minutes: a liar could replace a final block (13301), a node that heard no rival shred never looked (13302), and a slot without its Tower first set still accused (13303). All three came from judging by one slot, which its leader controls and which any loss changes.

Now the chain decides both questions. The 32 newest blocks say which protocol it is under, and the missing ancestor that `status` already works out says which version to log. That takes about 24 slots, once in a cluster's life.
