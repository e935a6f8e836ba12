# 8013: three seeds of the simulator fail

Status: fixed

Found by a model running new seeds on 0.7.0. They had three causes.

| Seed | What failed | Cause | Fix |
| --- | --- | --- | --- |
| 65697 | A logged block got neither `block` nor `late` | The product's. A subscriber passed a torn block, visited a wiped log, and came back to the first, where it resumed past that block's event. The wiped log had nothing of the slot, so it cleared the cursor's note to look at the slot again | The note stays until a log has the block |
| 55027 | An outage came as `late` | The product's. The only partner in reach was 150 ms away, and always busy with a poll for the newest stalled slots. It missed every regular poll of the whole window for 6 s, while it held the block | Any poll covers the whole window if that partner has had none for 2 s |
| 91409125 | A block that a peer keeps had not come after 28 s of calm | The product's. The node was fetching 150 late blocks one after the other. A holder earns fetches side by side when one ends, but a view that showed the logged block first cancelled the fetch. On a node that is a race, which the simulator always lost | Such a fetch gets 100 ms to end. Half of the simulated nodes get each order |

The third means that no seed had ever run the extra fetches. The first fix only changed the simulator's order. A model that checked the changed tests refused that, since the losing order is real.

**A wrong guess.** The third trace has a survey that repeats in each round trip, for three disputed parents. It looked like the cause, and is only wasteful.

**Tests.** `a_torn_block_that_comes_back_is_announced_after_a_visit_to_a_log_without_it`, `a_holder_earns_further_fetches_even_if_its_block_is_seen_before_its_fetch_ends` and `polls_for_stalled_slots_do_not_keep_a_far_partner_from_being_asked_about_the_whole_window`.
