# 12305: overload passes for a flood, and three more faults under floods

Status: fixed

Found by a model testing the packet path, and reading it.

**Trigger.** A node without peers has far too little CPU for an honest full load.

**How it showed.** It logged "a flood of bad packets has begun". That kept it from shutting its queue, which was its way to finish whole blocks. Without the filter that showed in most runs, and with it in one of five.

| Fault | Fix | Test |
| --- | --- | --- |
| Packets that the node itself turned away counted as bad, and so did a share of its drops | Only unchecked ones count. Nothing counts while authentic work keeps a lone node behind, and [what it drops](../skipping-slots.md) no longer depends on a flood | `packets_that_were_turned_away_are_a_flood_only_if_that_was_for_want_of_a_check`, `overload_passes_for_flood.py`, `half_the_cpu_spoils_blocks.py` |
| In a flood the ring was read first, without bound. On a prototype, the sockets' packets waited 6 s | The sockets get a quarter of each read | `a_preferred_ring_that_never_empties_leaves_the_sockets_a_part_of_each_read` |
| After 256 failed checks, a slot's overflow was never put aside again, so a forger picked the slot that lost packets | No count is kept. A sample of each overflow decides | `a_forger_who_has_aimed_at_a_slot_costs_it_no_packet_once_he_has_stopped` |
| The classic slot filter dropped or misjudged `keel` messages. It also judged a GRO batch by its first datagram | It passes both. Workers drop a batch's skipped packets | `no_message_is_dropped_for_the_slot_that_it_seems_to_name`, `a_batch_loses_just_its_datagrams_of_skipped_slots` |

**Cost.** A node that is past its CPU does not report a flood of under four forgeries for each new fragment. On a starved core, the sockets' quarter cut the packets read in a flood by a fifth.
