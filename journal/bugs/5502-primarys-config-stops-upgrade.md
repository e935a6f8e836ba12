# 5502: a primary's config of 0.6.0 no longer starts

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** With `memory-limit = "256MiB"`, two owners and `spares`, 0.6.0 ran, and 0.7.0 exited with 2 and asked for 259 MiB.

**Cause.** The 3 MB for the sets that a primary looks up for its spares were added to the least limit.

**Fix.** They come out of the sets' part, as the buffers for records do. A node that feeds observers has always had them on top, and still does.

**Cost.** Near the least limit, such a primary's sets are sure of 3 MB less. They borrow it back while no lookup runs.

**Tests.** `a_primary_has_room_for_its_spares_within_the_least_limit_of_0_6`, and `primarys_config_stops_upgrade.py`.
