# A layout and names that a newcomer can read

A model's review of 0.7.0 found the crates in a natural order, but trouble inside them: 38 loose files in `node`, a circle of
18 imports in `api`, seven unrelated types called `Witness`, private metaphors, and small helpers written many times.
The aim was to change none of the behaviour, and no stored, wire, setting or metric name.

## Moves

- The command is built from `testnet` and `syncs`, so both went from `testing/` to `crates/`.
- `node` got `ingest/`, `blocks/`, `chain/`, `conflicts/` and `leading/`. The review proposed `storage/`, but only
  `data_folder` would have been in it. `Core` still has public fields, and `node` still holds policy.
- `api` got four layers. The circle had small causes: four constants, `Role`, `EndedBelow` and `Backend` stood above
  their users. One pair remains: `Fetches` and its `Turn` refer to each other, and are now a module and its child.
- **No crate was folded**, since none of the small ones has a single user. `trust` (82 lines) serves the client and
  the RPC, `stamps` (168) seven crates, `syncs` (194) the testnet and the audit, and `entrance` (468) the node and the
  simulator. `api`, `port` and `produce` have only `node`, but are 10,000 lines together.

## Names

Older entries of this journal use the names on the left.

| Was | Is |
| --- | --- |
| the sieve, `sift` | the unverified queue, `triage` |
| `Shutter`, `Crew` | `LoadShedder`, `Wakeups` |
| the log's witness | `CommitCopy` |
| the relay's witness, summons, `Testimony`, `Hearing`, `Compass` | `RelayMonitor`, request, `MonitorMessage`, `DeliveryCheck`, `ZoneFinder` |
| `Witness` in `fragment` and in `peers` | `HeldHeader`, `SelfReport` |
| `Witnesses` in `repair`, the tracker and History | `LagSample`, `RecentSigners`, `LaterBlocks` |
| `Detour`, `Speech` | `FallbackAddress`, `GreetingRole` |
| `Desk`, `Errands`, `Whereabouts` | `UpstreamServer`, `Notifier`, `UpstreamLocator` |
| `Word`, `Voice`, `VainSearches` | `PeerAnswer`, `Standpoint`, `FailedSearches` |

A *witness* is now only a fragment that proves a claim. The line `witness` in `upstream-notes` and the protocol name
`postscript` stay, since one is stored and the other is on the wire.

A script made the renames and left string literals alone. Its real risk was a new name that shadows an old one and still
compiles. So each file was checked for identifiers that it had before and now had more often. That found five, of which
one was a clash, and the compiler refused that one too.

## One back-off

| Option | Verdict |
| --- | --- |
| `backon` | Not tried. It retries a closure or yields an iterator, but most users here are state machines that keep a count or the last wait and are given the time |
| A type in `types` | The client would then depend on the log |
| A crate of its own | Chosen: `Backoff` has two pure functions, and replaces 20 copies with the same waits |

Four doublings stay by hand, because their first wait is no constant or they have no limit: announcements and reported
moves in `peers`, and a request's patience and a source's rest in `transfer`.

## One state file

No library goes through `Disk`, which the simulator needs. `keelway_log::state_file` replaces the writers of `node`,
`epochs` and `produce`, and five readers. The note of begun slots thereby gains one `ftruncate` of its new file.
`takeover` and the host's pace are overwritten in place, and the log's own two files are part of its format, so those
keep their writers.

## Repeats

A search for repeated runs of six lines found about 300 in `crates/`. The identical ones in the product are lists of
derives, parameters or variants, and the commands' argument structs. None was worth a shared function.
