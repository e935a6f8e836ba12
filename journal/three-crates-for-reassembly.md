# Three crates for reassembly

**Problem.** In 0.6.0 one crate, `reassembly`, held the packet path, the sequencer and the types that both use. Twelve packages depended on it, most of them only for records or the window.
A change to the packet path rebuilt them all, and nothing kept the owner and the sequencer from reaching into each other. Both were about to be redesigned, side by side.

| Option | Verdict |
| --- | --- |
| Leave it, with private modules | Not tried. It draws the same line, but one edit still rebuilds everything |
| Two crates, with the types in the sequencer's | Not tried. The packet path would then depend on the log, which it never touches |
| `types`, `intake` and `sequencer` | **Chosen**, in 0c094065. Neither of the last two depends on the other, and `intake` does not depend on the log |

No behaviour changed. The build's time was not measured by itself. [The costs](cost-of-slot-length-and-small-sets.md) compare the node with 0.6.0 after this and other changes, and show no difference.
