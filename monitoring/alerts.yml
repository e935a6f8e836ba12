# Prometheus alert rules for Keelway nodes. They expect the scrape job to be named `keelway`.
# `page` means that the validator gets no blocks in time, or soon won't. `warn` can wait for the morning.
# A rate needs two scrapes, so each range is at least 3 minutes: three times Prometheus's default interval.
# `irate` takes the last two scrapes in it, and so is as quick as your interval allows.
groups:
  - name: keelway
    rules:
      - alert: KeelwayDown
        expr: up{job="keelway"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The node does not answer. See `journalctl -u keelway`.

      - alert: KeelwayNotServing
        expr: keelway_serving == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The node has not caught up since it started, and serves no consumer. `keelway status` says why.

      # Silence this one for a node that has no validator, such as an archive.
      - alert: KeelwayNoConsumer
        expr: (keelway_subscribers == 0 and keelway_serving == 1) unless keelway_spare == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No program is reading the node's blocks. Check that the validator runs.

      - alert: KeelwayUdpClosed
        # Between two close scrapes nothing may come, as in the node's own slots.
        expr: (irate(keelway_repaired_sets_total[3m]) > 0 or rate(keelway_repaired_sets_total[20s]) > 0) unless keelway_last_packet_age_seconds < 10
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No packet reaches the UDP port, so blocks come late, by repair alone. `keelway status` says why.

      - alert: KeelwayNoBlocks
        expr: irate(keelway_blocks_total[3m]) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No block completes. `keelway status` says why.

      - alert: KeelwayAncestorMissing
        expr: keelway_ancestor_missing == 1 unless keelway_slots_to_fill > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The newest blocks descend from one that the node lacks, so the validator can't replay them. `keelway status` names it.

      - alert: KeelwayOwnSlotsMissed
        expr: keelway_own_slots_missed > 0
        labels: {severity: warn}
        annotations:
          summary: The chain has passed over slots that this validator should have led. `keelway status` names the last.

      - alert: KeelwayDiskFull
        expr: max_over_time(keelway_disk_stalled[2m]) == 1
        labels: {severity: page}
        annotations:
          summary: A full or hanging disk stops the log. `keelway status` says which.

      - alert: KeelwayScheduleEnding
        expr: keelway_schedule_left_seconds < 7200
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The leader schedule ends within two hours. Add the next epoch's and reload.

      # These two need one Prometheus to scrape a member and all its spares.
      - alert: KeelwayTwoMembers
        expr: sum by (identity) (keelway_member) > 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Two nodes say that they are this member. Make sure that only one validator leads, and stop the other node.

      - alert: KeelwayNoMember
        expr: sum by (identity) (keelway_member) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No node is this member, and no spare takes over by itself. Start the primary, or run `keelway set-identity`.

      # A full disk and a lack of peers also make a node unready, and have alerts of their own.
      - alert: KeelwayNotReady
        expr: >-
          (keelway_ready == 0 and keelway_serving == 1)
          unless keelway_disk_stalled == 1 unless keelway_peers_connected == 0
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: The node is cut off or behind its peers, and serves consumers what it has. `keelway status` says why.

      # For a validator that dies while another program reads on. `keelway` is the command line.
      - alert: KeelwayConsumerGone
        expr: >-
          (max_over_time(keelway_consumer_lag_events{consumer!="keelway"}[1h]) unless keelway_consumer_lag_events)
          and ignoring (consumer) keelway_subscribers > 0
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: A program that read blocks within the last hour has no subscription now.

      # Two absent leaders in a row cause a lag of up to 10 rounds, however long those are.
      # A node of 0.7.0 has no `keelway_proposers`, and one seat, which the power of 0 gives.
      - alert: KeelwayLagging
        expr: >-
          (
            abs(keelway_lag_slots) > 10
            unless abs(keelway_lag_slots) / keelway_proposers <= 10
            unless abs(keelway_lag_slots) / (keelway_proposers or keelway_slot_pace_seconds ^ 0) * keelway_slot_pace_seconds <= 4
          )
          and (irate(keelway_blocks_total[3m]) > 0 or rate(keelway_blocks_total[20s]) > 0)
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: Blocks complete over 4 s away from their slot's time. Check the clock; if the chain's slots drift, set tip = "host".

      - alert: KeelwaySlowLog
        expr: histogram_quantile(0.99, rate(keelway_log_latency_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: Sets take over 50 ms at p99 to become durable. Run `keelway doctor`.

      - alert: KeelwaySlowDelivery
        expr: histogram_quantile(0.99, rate(keelway_delivery_latency_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: Ranges take over 50 ms at p99 to reach consumers. `keelway status` shows each one's lag.

      - alert: KeelwayConsumerBehind
        expr: keelway_consumer_lag_seconds > 5
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: A consumer is over 5 s behind. It loses its place once the log is trimmed past it.

      - alert: KeelwayOverloaded
        expr: |
          sum without (outcome)
            (rate(keelway_packets_total{outcome=~"socket_drop|turned_away"}[3m])) > 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: Packets are lost at the socket or turned away. Run `keelway doctor`.

      - alert: KeelwayMemoryPressure
        expr: rate(keelway_dropped_sets_total{reason="pressure"}[3m]) > 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: Incomplete sets are dropped to stay under memory-limit.

      - alert: KeelwaySlotsExpiring
        expr: >-
          increase(keelway_abandoned_slots_total{reason="expired"}[10m])
          > ignoring (reason) group_left () (0.05 * 600 * (keelway_proposers or keelway_slot_pace_seconds ^ 0) / keelway_slot_pace_seconds)
        labels: {severity: warn}
        annotations:
          summary: Over 5% of slots began but never completed. See `keelway slot N`.

      - alert: KeelwayLeaderConflict
        expr: increase(keelway_conflicts_total[10m]) > 0
        labels: {severity: warn}
        annotations:
          summary: A leader signed conflicting fragments. The event stream has the proof.

      - alert: KeelwayShortLog
        expr: keelway_log_kept_seconds < 60 and keelway_uptime_seconds > 300
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: The log holds less than the window. Raise log-limit, or free room on its disk.

      - alert: KeelwayNoPeers
        expr: keelway_peers_connected == 0 and keelway_peers_listed > 0
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: No peer answers over TCP, so lost sets can't be repaired. Check the firewall and the peer list.

      - alert: KeelwayMuchRepair
        expr: >-
          rate(keelway_repaired_sets_total[3m]) / rate(keelway_recoveries_total[3m]) > 0.05
          unless min_over_time(keelway_slots_to_fill[3m]) > 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: Over 5% of sets need repair, so blocks are late. `keelway status` says why.

      - alert: KeelwayOtherStakes
        expr: keelway_peers_with_other_stakes > 0.1 * keelway_peers_listed
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: Over a tenth of the peers have other stakes in their list. `keelway status` names them.

      - alert: KeelwayReloadRefused
        expr: keelway_reload_refused == 1
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: The last reload was refused, and a restart may fail too. `keelway status` names the file.

      - alert: KeelwayDutyUndone
        expr: >-
          rate(keelway_relay_errors_total[3m]) > 0.02 * rate(keelway_relay_packets_total[3m])
          or rate(keelway_relay_dropped_total[3m]) > 0
          or keelway_relay_duty_bytes_per_second > keelway_relay_upload_bytes_per_second
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: The node can't pass on its share of the fragments. Run `keelway status`.

      - alert: KeelwayRestarting
        expr: resets(keelway_uptime_seconds[30m]) > 2
        labels: {severity: warn}
        annotations:
          summary: The node started more than twice in half an hour. See `journalctl -u keelway`.
