# 2106: the spare of a wiped first node says `not_found` of blocks that the cluster holds

Status: fixed

Found by a model testing clusters without a peer list, at 6c29d806.

**Trigger.** The first node and its spare are cut off from the others, and the first node restarts without its disk.

**How it showed.** The first node rightly refused. Its spare's fetch said `not_found`, and its History named a gap.

**Cause.** The spare judged by its own records whether members might be unmet, but it reaches them only through its primary.

**Fix.** A spare goes by whether its primary's last greeting named any other member. An observer had the same fault, so such a node now refuses a request for a block that it lacks, where it used to say that it has none.
Besides, a member that knows no other asks its spares for records. So in this case the first node learns of its peers, and is not ready until it reaches them.

**What would not do.** To have the first node tell its spare that it is not ready. The spare and the observers of a cluster's only member would then never be ready.

**Tests.** `the_spare_of_a_first_node_that_has_met_nobody_may_have_unmet_members_too` and `nor_do_its_spare_and_its_observer` fail without the fix. The script is `spare_of_wiped_first_node.py`.

**Cost.** The spares and observers of a cluster's only member answer `catching_up` in place of `not_found` while other keys have stake, as that member does.
