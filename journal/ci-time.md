# How long the tests and the checks take

## The problem

In 0.6.0, `cargo test --workspace` took about 15 minutes on 32 cores, and `.ci/run` took 2,124 s from a fresh clone. Both left most cores idle.
That is too long to run before each merge.

## Where the time went

These figures are from a Xeon at 2.1 GHz with 32 cores, while other builds kept its load average between 70 and 350. A run got four to seven cores.
So the CPU times carry over to a quiet machine, and the wall times are upper bounds.

| Part | CPU, s | Wall, s |
| --- | --- | --- |
| Building the workspace's crates and tests, with their dependencies already built | 2,026 | 405 |
| Running 93 test programs, summed as `cargo test` would run them | 965 | 1,038 |

The tests' CPU time would fill 32 cores for only 30 s. But `cargo test` runs one program at a time, and each lasts as long as its slowest test.

| Program | CPU, s | Wall, s | Its slowest test |
| --- | --- | --- | --- |
| The simulator's `repair` | 133 | 140 | computes on one thread, for several seeds in turn |
| The simulator's `seeds` | 162 | 109 | computes on all cores |
| `log` | 60 | 85 | makes 3,000 segments on one thread |
| `claims` | 31 | 84 | watches a real node for 82 s |
| The simulator's `search` | 129 | 80 | computes on one thread |

## The tests

| Option | Result |
| --- | --- |
| Split the tests that loop over seeds | Not built. The programs that were on a CPU for under half of their time add up to 251 s by themselves. With the build, that is already about 6 minutes |
| Shorten the waits | Rejected. They are the node's own timers, so the tests would check less |
| Merge each crate's test programs | Not built. The crates would still run in turn, and some tests rely on a process id that no other file shares |
| `cargo nextest run --workspace` | **Chosen.** 1,340 tests passed in 148 s on 6.8 cores, with 32 at a time. No test had to change |

Its floor is the test of 82 s. With the long tests started first, splitting them would gain little on a quiet machine, so none was split.
The gain of starting them first was not measured by itself.

nextest has three costs. Users must install it, though `cargo test` still works. It leaves out the examples in doc comments, which take 12 s in a second command.
And it hides the line by which a test says that it can't run on this machine, so `.ci/run` reads those lines from nextest's report.

### One test assumed a fast disk

`status_shows_a_wrong_chain_version` failed once, at a load of over 200. It expected one finding, and the status also had `slow_disk`.
Five tests share that comparison. It now requires `slow_disk` exactly when the same status shows syncs of over 50 ms, and compares the other findings as before.

## The checks

`.ci/run` now has stages, and the checks of one stage run side by side. All builds and linters are in the first, so that one build's chain of crates
does not leave the other cores idle. A check that starts real nodes has a stage to itself.

| Change | What it saves |
| --- | --- |
| The builds of the tests, the release and the audit run side by side, with the linters and the search | They took turns. Clippy, the docs and the tests' build still do, as they share cargo's lock |
| The node and the simulator are one release build | A second build's serial start and end. `cargo tree` shows the same features either way, and the package's build then compiles nothing |
| `cpu_paths` picks its tests from the workspace's build | A build of three crates by themselves, with other features. One is `keelway-signature`, the slowest library to compile |

The simulator could have run at idle priority beside all the checks of real nodes. It still shares caches and memory with them, so it stays beside the last check only.

`.ci/run quick` passed in 5,649 core-seconds, with no release build to start from. That took 1,363 s on the 4.1 cores that it got, and would fill 32 cores for 177 s.

| Part of that run | Wall, s |
| --- | --- |
| Both builds, clippy and the format | 737 |
| The tests | 359 |
| Conformance, on three CPU paths with three seeds | 10 |
| 1,000 seeds | 254 |

## The scripts of fixed bugs stay out of the plain run

They took 138 s for 154 scripts, so time is not the reason. Several judge a load by the clock, and the script of bug 92 failed 3 of 6 runs on a busy machine, as did its control in 1 of 4.

| Option | Verdict |
| --- | --- |
| Run them in every `.ci/run` | Rejected. A shared machine would fail sound commits, and people would learn to run it again |
| Loosen their limits | Rejected. They would no longer show their bugs |
| `.ci/run fixed_bugs`, on a quiet machine before each submission | **Chosen.** The price is that someone must remember it. |

## The simulator runs beside the scripts of fixed bugs

A whole run took 3,032 s from a cold start, of which the simulator's stage took 524. The scripts of fixed bugs, which mostly wait, had about 480 s to themselves before that.
Both now share a stage. The simulator has idle priority, and the scripts of open bugs still take their turn alone, since some of them fill the cores.

That run failed in the audit, and only the end of its log was kept, so the failure was hard to find. The end of the log now repeats each failed check's own lines about it.

## A hang is short and says where it is

CI refused a sound commit because one script of 587 waited for ever, and was ended after 900 s with no output. The script repeated a finished set until a socket overflowed, and the kernel's filter can take every repeat. It now sends packets that the filter passes.

With that many scripts, one flake in 400 runs refuses three commits in four, so the rigs were mended as a whole.

| Fault | Now |
| --- | --- |
| About 50 loops and reads had no deadline | The rig has one alarm, at three times the script's usual length plus two minutes. It prints the stacks, the waiting tasks, and the nodes' logs and findings. At a load of 170 on 23 cores, the slowest script used a third of its limit |
| `until` returned quietly at its deadline, and 106 calls ignored that | `until` raises. `within` is the wait whose outcome the script judges. 17 of those calls were set-up, and now raise; the others are followed by the verdict |
| An error in a background task or thread was lost, and so was a node's crash | Each fails the script |
| `.ci/run` showed a check's output with `tail --pid`. One run hung there, since a kernel thread had got the id of a check that had ended | It waits for the check, and then prints its output |
| A check of `.ci/run` could hang | Each has 30 minutes on 32 cores |

Rejected: repeating a run that the machine had stalled. A retry would also hide a real race.

Not done: a `Status` call that times out still reads as "not ready", and `Net.lead` forgets a block whose submission timed out. Scripts that pause or freeze a node rely on both.
`tear` still races with the log's seal. It lost once at that load, and says so as a failure of the rig.

### The timed scripts stay out

The 67 scripts that judge a load by the clock need 2 to 16 cores each to themselves. By their stated lengths they fill the 16 reserved cores for at least 700 s, and the rest of a cold run takes about 2,400 s of the 3,000 that it may.
And five of them failed in the last run on a quiet machine of this size, three of them again and again ([bug 10500](bugs/10500-three-timed-scripts-fail-at-times.md)). They would refuse every commit until the node has CPU to spare in those cases.
