# 9612: `rotation` lags a far jump of the tip

Status: open

Found by a model that tested a chain with `tip = "host"`.

**How it shows.** For up to half a second after a `SetTip` that jumps more than two epochs, `Produce` says that the slot is not in the schedule, and `submit --next` gives up.

**Cause.** The node extends the rotation on a timer, and not before `SetTip` answers.
