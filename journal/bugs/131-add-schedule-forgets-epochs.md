# 131: `add_schedule` forgets old epochs, though their files are in place

Status: fixed

**Found by** a model testing the clients.

**How it showed.** After the host had added one coming slot's leader, History and fetch called a block of over 65,536 slots ago `unscheduled`.

## Cause

Each change began by cutting off the old slots, to bound memory. A reload then added the files again, and `add_schedule` did not. Neither added back what the host had given.

## Fix

The node keeps what the files have given and what the host has, and builds each new schedule from those two and the recent slots. A host can't take an epoch back, so its oldest go once they pass 8 MiB, which is about 30 epochs.

## Tests

`old_epochs_of_files_and_of_the_host_outlast_later_additions` failed before the fix. The script `add_schedule_forgets_epochs` passes.

## Cost

Up to 8 MiB more for a host that adds epochs for months.
