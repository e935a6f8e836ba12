# The schedule is read as a stream

An epoch's file is 44 MB as `solana` prints it, and a node among thousands on one machine has 24 MiB.
So the file can't be read whole, nor the entries collected first. A serde visitor takes one entry at a
time, decodes each distinct base58 key once, and keeps 4 bytes a slot. Only a file whose slots are out of
order is sorted.

With 2,500 leaders, on a busy Zen 5 VM:

| Slots | File | Time | Peak resident, whole process |
| --- | --- | --- | --- |
| 432,000 | 44 MB | 147 ms | 4.5 MiB |
| 4,320,000 | 436 MB | 1.12 s | 19.2 MiB |

Without the indentation the times are 100 ms and 0.96 s. That is a tenth of the second in which a node
must start, so no faster parser was tried.

Of 22 ways to re-save a small file, 14 read the same. The other 8 are refused with the cause and, but
for an empty file, the line: a Markdown fence, a comment, a trailing comma, NaN, Infinity, and slots
written as text or with a decimal point. None was misread.

## Forty epochs

History needs old epochs' schedules. With 40 files of 432,000 slots and 2,500 leaders, 0.4.0 took 10 s to start and 587 MiB to reload: each merge copied every slot, and sorted them if the names were out of order (`10.json` before `2.json`).
The files are 1.8 GB, so no parser reads them in a second.

| Option | Outcome |
| --- | --- |
| A compact copy in the data folder | Reasoned. The first start is still slow, and it is one more writer to a disk that may be full |
| Read a file when a slot of it is asked for | Reasoned. Any peer could then hold a thread for 0.2 s with an old slot, and a bad file would show only when it is needed |
| **Read the two epochs at the tip, and the rest on a thread** | Chosen. A file's place is guessed from its first entry. History, and fetches of unknown slots, wait for the thread, or they would say `unscheduled` |
| **Packed tables that schedules share** | Chosen. One number of 12 bits for each turn of four slots, and the keys: 0.24 MB an epoch, from 1.8 |
| **A reload skips files whose inode, size and change time are the same** | Chosen. A file changed in the last 2 s is always read, since it could change again within its time's step |

On a VM at a load of 30 to 40, at the smallest limit (175 MiB) and at the default:

| | Time | Peak resident |
| --- | --- | --- |
| Listening | 0.38 and 0.53 s | 18 and 20 MiB |
| All 40 read | 7.5 and 7.7 s | 31 and 34 MiB |
| A reload with nothing changed | 0.01 s | the same |
| A reload after every file was touched | 10.1 and 7.6 s | 43 and 49 MiB, before a file that reads the same shared its old table |

With the shared tables that last reload peaked at 34 MiB. In that run, beside the search and other builds, listening took 0.79 s and reading all files 23 s.

The price is that a bad old file no longer refuses a start. It is left out, and shown as a refused reload is. Up to two files, or 64 MiB of them, are still read before the start.
Leaders that change in every slot take 0.73 MB an epoch. Of 21 ways to re-save a file, 13 read the same, and 8 are refused with their cause, as before.
