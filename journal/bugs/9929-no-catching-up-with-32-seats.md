# 9929: with 32 seats at 50 ms, a member that missed 30 s does not catch up

Status: fixed

Found by a model testing several proposers. No release had it.

**Trigger.** A member of four is down or cut off for 30 s or more, or is wiped, while all of 32 seats make a block every 50 ms. The blocks had one 2:2 set each, and the four nodes shared twelve busy cores with other programs.

**How it shows.** A restarted node was still unready after 44 s, with "no answer within 2 s" for every peer, while those answered each other in 40 ms. After a cut of 50 s, a ready node had none of its 31,207 missed blocks a minute later. With 8 of the 32 seats sending, a node that had missed 45 s was ready at once. With 16 seats, one that had missed 58 s took 28 s.

**First cause.** The archive keeps its rows within 15 MiB by letting go of their lists of sets, and it searched all rows for each list. A full window's rows alone passed that limit, so each record cost a search of up to 42,000 rows. The peers' thread reads the log's new records, and so accepted no connection for seconds. We first suspected the size of the answers, and then the accept loop. A backtrace showed the search.

**Its fix.** Past 2,048 rows, a row's fixed size does not count towards the limit, and one search lets go of many lists.

**Second cause.** The same run was then still unready after 49 s, at about 380 slots a second. Each step of repair walked the window ([bug 9860](9860-repair-walks-the-whole-window.md)), and each request carried one block.

**Its fix.** See [the design and its figures](../repair-follows-changes.md). What is left on busy cores is [bug 10100](10100-status-slows-catching-up-with-seats.md).

**Tests.** `the_rows_of_a_window_of_32_seats_leave_room_for_their_lists` and `only_a_chain_with_seats_joins_calls_and_within_the_limits_of_a_request`.
