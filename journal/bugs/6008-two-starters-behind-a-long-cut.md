# 6008: two starters behind a long cut are ready without the window

Status: fixed

It is what is left of [bug 4315](4315-ready-on-a-starters-word.md).

**How it shows.** Two of five members start, and reach only each other for over 14 s. They are then ready with none of the 12 blocks that the others hold.

**Why no fix keeps both promises.** A node is to catch up before it answers, and a cluster is to start while most of its machines are off. The two see the same in both cases: one starter, and silence. Any wait only moves the length of the cut. We [tried 30 s](6101-dead-peers-hold-a-start-for-30-s.md), which held up a start beside dead peers for longer than its test allows.

**Test.** `ready_on_a_starters_word.py cut=40`.

**Fix, in 0.8.** The second promise is withdrawn, and the node is [unready when unsure](../unready-when-unsure.md). `--cold-start` overrides that. The script and `starters_stay_unready_while_over_a_third_are_silent_and_then_get_the_window` test it.
