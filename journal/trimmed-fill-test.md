# A test of the fill that failed on a busy machine

`a_client_that_fills_gaps_gets_what_its_node_has_trimmed` failed in 39 of 110 runs with 16 copies on three cores. A model testing the clients found that the test was wrong in two ways,
and wrote its replacement. Another checked that.

- It stopped at the newest block, and wanted slot order. But a fill holds live events for only 0.4 s without a block. In all 15 timed failures History's first block took longer, and the log's
  own slots passed first. Read to the end, each of those runs gave all 121 blocks once.
- It took its expected events from a node whose disk it did not wait for. That node relays before it logs, so a slow sync logged slots out of order.

The test now waits for both nodes, and reads until every block has come. It accepts disorder only after a measured wait of 0.4 s, and a `gap` only after 2 s. A slow machine can only lengthen those waits.
It passed 58 of 58 runs under the same load.
