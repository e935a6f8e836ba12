# 9612: `rotation` lags a far jump of the tip

Status: fixed

Found by a model that tested a chain with `tip = "host"`.

**How it showed.** For up to half a second after a `SetTip` that jumps more than two epochs, `Produce` says that the slot is not in the schedule, and `submit --next` gives up.

**Cause.** The node extends the rotation on a timer, and not before `SetTip` answers.

**Fix.** `SetTip` works out the new window's leaders before it answers, so their packets are taken at once too. `Produce` and `MayLead` do the same, in case the clock has jumped. With any other source of leaders, a node that lacks the tip's leader refuses `Produce` as `catching_up`, where it said `invalid`.

**Tests.** `a_rotation_has_the_leaders_of_a_far_tip_once_set_tip_has_answered` and `a_node_that_lacks_the_current_epoch_says_that_it_does_not_know_yet`.
