# 12305: overload passes for a flood, and three more faults under floods

Status: open

Found by a model testing the packet path, and reading it.

**Trigger.** A node without peers has far too little CPU for an honest full load.

**How it shows.** It logs "a flood of bad packets has begun". That keeps it from shutting its queue, which is its way to finish whole blocks when it is past its CPU. Without the filter that showed in most runs, and with it in one of five.

**Cause,** by reading. Packets that the node itself turned away count as bad (`port/src/guard.rs`). The same reading found three more faults.

- In a flood the ring is read first, without bound, so the sockets starve (`port/src/reader.rs`). On a prototype with the same reader, their packets waited 6 s.
- After 256 failed checks, and one for each set, a slot's overflow is never put aside again (`intake/src/owner/admission.rs`). So a forger picks the slot that loses packets.
- The classic slot filter drops or misjudges `keel` messages, which the eBPF one keeps (`port/src/program.rs`).

**A fix to try.** Count only failed checks as bad, and scale them by the share that was checked. Give the sockets a least share of each batch. Let a slot's count of forgeries fade. Pass `keel` messages in both filters.

**Test.** `overload_passes_for_flood.py` shows the false flood.
