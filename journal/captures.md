# Reading captures

## The library

Two maintained crates read both formats. I read their sources; neither was timed.

| | pcap-parser 0.17 | pcap-file 3.0 |
| --- | --- | --- |
| Read errors | all become one `ReadError`, so the cause is lost | the `io::Error` is kept |
| Pipes and gzip | expects the whole header in its first `read` | refills until it has enough |
| pcapng interfaces and stamps | left to the caller; `if_tsoffset` is read little-endian in any file | tracked for each section |
| Writing | behind a feature | yes |

pcap-file won. Its checked pcap records refuse a frame longer than the header's snap length, so the
reader takes the raw ones. etherparse takes frames apart, in its lax form so that snapped packets still
show as UDP. It has no SLL2 entry point, so both cooked headers are skipped by hand, as two offsets.

## What real tools showed

791 packets that Agave made were sent over loopback in a network namespace, alternately IPv4 and IPv6,
with TCP mixed in. They were recorded with tcpdump (`-i lo`; `-i any`; `-i any -y LINUX_SLL --nano`;
`-s 200`) and dumpcap (one and two interfaces), and converted with editcap (pcapng with comments,
nanosecond pcap, raw IP), mergecap and gzip. All but the snapped one gave the same three blocks. VLAN tags
and big-endian files were tested only on files that the unit tests build.

One file was misread. Two pcaps joined with `cat` gave "cut off after frame 828" and exit code 0, with half
of the file unread. The second header parsed as a record with a huge length, and the library reports that
and a real end of file with the same error. Its 8 MB buffer swallowed the rest, so "the bytes ran out" did
not tell them apart either. Now the buffer just fits libpcap's longest record, and a second header is named.
A wrong length within a file's last 257 KiB still reads as a cut-off end.

## Left out

- IP fragments are counted and skipped. A fragment is 1,276 bytes on IPv6, under its least MTU.
- editcap's "modified pcap" is refused with advice to convert it.
