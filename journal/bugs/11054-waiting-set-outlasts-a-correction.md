# 11054: a set that waits through a correction wipes the true leader's fragments

Status: fixed

Found by a model reading the code, and shown by one testing the packet path.

**Trigger.** The host submits a block under a wrong schedule, and its call waits for room. Meanwhile the schedule is corrected, and the true leader's fragments begin to come.

**How it showed.** The call said Ok, the node passed on 192 fragments of the wrong key, and the true block was lost with no `drop`.

**Cause.** The owner filed whole sets without looking at the leader. The ledger then refused them, and had the owner forget the whole slot.

**Fix.** [Each set carries its key](../keys-travel-with-sets.md). The owner refuses another key's, from the host, from repair and in the sequencer's commands, and the relay sends none that has waited in its queue.
The forwarder checks a logged proof before it passes that on. A call during which the schedule changes is checked again, and ends as `partly_taken` if its key no longer leads.

**Tests.** `what_has_waited_through_a_correction_is_refused_and_spares_the_leaders_fragments`, `a_command_that_has_waited_through_a_correction_does_not_shut_out_the_leader` and `a_fragment_whose_signer_no_longer_leads_its_slot_is_not_sent`.

**Cost.** A call that meets a new schedule, such as a further epoch, is checked twice, and its fragments then count as duplicates too.
