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
