# Telling operators the truth

A trial with five hosts, Prometheus and the package found faults that raised no alert or a false one, and settings that were accepted and failed later.

## Alerts

One gauge, `ready`, stood for two things: "has caught up since the start", which decides whether consumers are served, and "is in step with peers now".
So cutting TCP paged that no consumer was served, while blocks flowed. There are now two gauges, `serving` and `ready`, and `ready` is computed
by the same function as `/ready`.

A closed UDP port is told by repair that delivers while no packet has come for 10 s. The share of repaired sets was ruled out, since a fill looks the same.
The rule says `unless age < 10` and not `and age > 10`, because the age has no value on a node that never got a packet.

Eight real nodes ran in a network namespace under Prometheus 2.42, scraped and evaluated every 15 s. All faults began at once, one for each node.

| Fault | Alert | Fired after, s | Others that fired within 165 s |
| --- | --- | --- | --- |
| disk full | `KeelwayDiskFull` | 4 | `KeelwayNoBlocks`, which was true |
| the only consumer killed | `KeelwayNoConsumer` | 64 | none |
| one of two consumers killed | `KeelwayConsumerGone` | 78 | none |
| TCP dropped | `KeelwayNoPeers` | 78 | none |
| UDP dropped | `KeelwayUdpClosed` | 94 | none |
| node killed for 100 s | `KeelwayDown` | 78 | none |

The node does not know which consumer is the validator. `status` therefore speaks only when there is no consumer at all, and Prometheus, which remembers names,
reports one that has gone. A setting that names the validator would be exact, but useless until someone sets it.

`promtool check metrics` failed on every counter, because the library writes OpenMetrics and the tool reads Prometheus's older format. It also refuses `bits` in a name,
so two gauges were renamed.

## Clients of a node in a container

The kernel reports process id 0 for a client outside the node's namespace, so all of them were one client with one share.

| Option | Verdict |
| --- | --- |
| Close the oldest or an idle connection | No. It would break a validator's quiet connection for another program's leak. |
| Keep a few seats for `Status` | No. It saves `status`, and not a validator that restarts. |
| The user id | Not enough, since the programs often share a user. |
| The inode of `SO_PEERPIDFD` | Exact, but only from Linux 6.9 on. Taken. |
| The user agent | Works on any kernel, but comes only with the first call, and two Python programs look alike. Taken as the fallback. |

With the fallback, a connection starts in the share of those that have not spoken, and moves at its first call. So connections that are leaked in silence fill only that share.
A newcomer can still speak in the half second that a refused connection stays open, which is why the oldest refused connection now makes way for the newest.

Subscriptions and fetches had only a total. Their totals rose to 42 and 5, so that one client keeps the 32 and 4 that it had.

## What a process needs beyond `memory-limit`

These are from `/proc/PID/status` under `keelway testnet --load full` on eight cores, in MiB.

| Node | Threads | Peak resident | Writable, `ulimit -d` | Peak address space, `ulimit -v` |
| --- | --- | --- | --- | --- |
| alone | 18 | 122 | 160 | 1,219 |
| member | 26 | 127 | 183 | 1,750 |
| member with `owners = 1`, at 0.3 of the load | 6 | 44 | 46 | 475 |

Address space follows the threads: glibc reserves 64 MiB for each one's heap, beside a stack of 2 MiB. The check allows 66 MiB for each, and 6 MiB of writable memory where 2.2 was measured.
Limiting glibc to one heap would lower the need, but makes the workers share a lock, and was not tried.

A container is charged for socket buffers, so its need adds what the kernel grants to all fragment sockets. The further 64 MiB for the kernel is an allowance and no measurement.

## A late address

`IP_FREEBIND` would bind at once, but a mistyped address would then give a node that starts and hears nothing. Exiting with code 1 at once leaves the retry to systemd,
and does nothing for a node that runs without it. So the node waits 30 s, says why, and then exits with code 1.
