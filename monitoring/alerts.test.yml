# promtool test rules monitoring/alerts.test.yml
# Each instance has one fault and is named for the one alert that it must raise.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a healthy node that restarts once and catches up raises nothing
    interval: 15s
    input_series:
      - {series: 'up{job="keelway"}', values: 1x40 0 1x40}
      - {series: keelway_ready, values: 1x40 _ 0 0 1x38}
      - {series: keelway_serving, values: 1x40 _ 0 0 1x38}
      - {series: keelway_subscribers, values: 1x40 _ 0 0 0 1x37}
      - {series: 'keelway_consumer_lag_events{consumer="validator"}', values: 0x40 stale _ _ _ 0x37}
      - {series: 'keelway_consumer_lag_events{consumer="keelway"}', values: 0x10 stale}
      - {series: keelway_last_packet_age_seconds, values: 0x80}
      - {series: keelway_uptime_seconds, values: 9000+15x40 _ 0+15x40}
      - {series: keelway_blocks_total, values: 9000+37x40 _ 0+37x40}
      - {series: keelway_lag_slots, values: 1x40 _ 70 20 1x38}
      - {series: keelway_consumer_lag_seconds, values: 0x40 _ 40 20 0x38}
      - {series: keelway_disk_stalled, values: 0x80}
      - {series: keelway_schedule_left_seconds, values: 160000-15x80}
      - {series: keelway_slot_pace_seconds, values: 0.4x80}
      - {series: keelway_log_kept_seconds, values: 160x80}
      - {series: keelway_recoveries_total, values: 0+100x80}
      - {series: keelway_repaired_sets_total, values: 0x42 900x38}
      - {series: keelway_relay_packets_total, values: 0+2500x80}
      - {series: keelway_relay_errors_total, values: 0+1x80}
      - {series: keelway_peers_listed, values: 9x80}
      - {series: keelway_peers_connected, values: 4x40 _ 0 4x39}
      - {series: 'keelway_log_latency_seconds_bucket{le="0.05"}', values: 0+995x80}
      - {series: 'keelway_log_latency_seconds_bucket{le="0.1"}', values: 0+1000x80}
      - {series: 'keelway_log_latency_seconds_bucket{le="+Inf"}', values: 0+1000x80}
      - {series: 'keelway_packets_total{outcome="bad_signature"}', values: 0+750000x80}
      - {series: 'keelway_packets_total{outcome="socket_drop"}', values: 0x42 900x38}
      - {series: 'keelway_dropped_sets_total{reason="expired"}', values: 0+9x80}
      - {series: 'keelway_abandoned_slots_total{reason="expired"}', values: 0+1x80}
      - {series: 'keelway_conflicts_total{kind="chain"}', values: 0x80}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[20m])
        eval_time: 20m
        exp_samples: []

  - name: each fault raises its own alert
    interval: 15s
    input_series:
      - {series: 'up{job="keelway", instance="Down"}', values: 0x80}
      - {series: 'up{job="another", instance="none"}', values: 0x80}
      - {series: 'keelway_ready{instance="NotReady"}', values: 0x80}
      - {series: 'keelway_serving{instance="NotReady"}', values: 1x80}
      - {series: 'keelway_ready{instance="NotServing"}', values: 0x80}
      - {series: 'keelway_serving{instance="NotServing"}', values: 0x80}
      - {series: 'keelway_subscribers{instance="NotServing"}', values: 0x80}
      - {series: 'keelway_blocks_total{instance="NoBlocks"}', values: 5x80}
      - {series: 'keelway_lag_slots{instance="NoBlocks"}', values: 0+37x80}
      - {series: 'keelway_disk_stalled{instance="DiskFull"}', values: 0x78 1 0}
      - {series: 'keelway_ancestor_missing{instance="AncestorMissing"}', values: 0x70 1x10}
      - {series: 'keelway_own_slots_missed{instance="OwnSlotsMissed"}', values: 0x70 4x10}
      - {series: 'keelway_schedule_left_seconds{instance="ScheduleEnding"}', values: 7600-15x80}
      - {series: 'keelway_blocks_total{instance="Lagging"}', values: 0+37x80}
      - {series: 'keelway_lag_slots{instance="Lagging"}', values: -12x80}
      - {series: 'keelway_log_latency_seconds_bucket{instance="SlowLog", le="0.05"}', values: 0+980x80}
      - {series: 'keelway_log_latency_seconds_bucket{instance="SlowLog", le="0.1"}', values: 0+1000x80}
      - {series: 'keelway_log_latency_seconds_bucket{instance="SlowLog", le="+Inf"}', values: 0+1000x80}
      - {series: 'keelway_delivery_latency_seconds_bucket{instance="SlowDelivery", le="0.05"}', values: 0+980x80}
      - {series: 'keelway_delivery_latency_seconds_bucket{instance="SlowDelivery", le="0.1"}', values: 0+1000x80}
      - {series: 'keelway_delivery_latency_seconds_bucket{instance="SlowDelivery", le="+Inf"}', values: 0+1000x80}
      - {series: 'keelway_consumer_lag_seconds{instance="ConsumerBehind", consumer="validator"}', values: 0+15x80}
      - {series: 'keelway_packets_total{instance="Overloaded", outcome="turned_away"}', values: 0+9x80}
      - {series: 'keelway_dropped_sets_total{instance="MemoryPressure", reason="pressure"}', values: 0+9x80}
      - {series: 'keelway_slot_pace_seconds{instance="SlotsExpiring"}', values: 0.4x80}
      - {series: 'keelway_abandoned_slots_total{instance="SlotsExpiring", reason="expired"}', values: 0+3x80}
      - {series: 'keelway_conflicts_total{instance="LeaderConflict", kind="chain"}', values: 0x70 1x10}
      - {series: 'keelway_log_kept_seconds{instance="ShortLog"}', values: 40x80}
      - {series: 'keelway_uptime_seconds{instance="ShortLog"}', values: 900+15x80}
      - {series: 'keelway_relay_packets_total{instance="DutyUndone"}', values: 0+240x80}
      - {series: 'keelway_relay_errors_total{instance="DutyUndone"}', values: 0+760x80}
      - {series: 'keelway_peers_listed{instance="NoPeers"}', values: 9x80}
      - {series: 'keelway_peers_connected{instance="NoPeers"}', values: 0x80}
      - {series: 'keelway_recoveries_total{instance="MuchRepair"}', values: 0+100x80}
      - {series: 'keelway_repaired_sets_total{instance="MuchRepair"}', values: 0+6x80}
      - {series: 'keelway_last_packet_age_seconds{instance="MuchRepair"}', values: 0x80}
      - {series: 'keelway_peers_listed{instance="OtherStakes"}', values: 9x80}
      - {series: 'keelway_peers_with_other_stakes{instance="OtherStakes"}', values: 8x80}
      - {series: 'keelway_reload_refused{instance="ReloadRefused"}', values: 1x80}
      - {series: 'keelway_uptime_seconds{instance="Restarting"}', values: 0+15x20 0+15x20 0+15x20 0+15x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KeelwayDown", instance="Down"}', value: 1}
          - {labels: '{alertname="KeelwayNotReady", instance="NotReady"}', value: 1}
          - {labels: '{alertname="KeelwayNotServing", instance="NotServing"}', value: 1}
          - {labels: '{alertname="KeelwayNoBlocks", instance="NoBlocks"}', value: 1}
          - {labels: '{alertname="KeelwayDiskFull", instance="DiskFull"}', value: 1}
          - {labels: '{alertname="KeelwayAncestorMissing", instance="AncestorMissing"}', value: 1}
          - {labels: '{alertname="KeelwayOwnSlotsMissed", instance="OwnSlotsMissed"}', value: 1}
          - {labels: '{alertname="KeelwayScheduleEnding", instance="ScheduleEnding"}', value: 1}
          - {labels: '{alertname="KeelwayLagging", instance="Lagging"}', value: 1}
          - {labels: '{alertname="KeelwaySlowLog", instance="SlowLog"}', value: 1}
          - {labels: '{alertname="KeelwaySlowDelivery", instance="SlowDelivery"}', value: 1}
          - {labels: '{alertname="KeelwayConsumerBehind", instance="ConsumerBehind"}', value: 1}
          - {labels: '{alertname="KeelwayOverloaded", instance="Overloaded"}', value: 1}
          - {labels: '{alertname="KeelwayMemoryPressure", instance="MemoryPressure"}', value: 1}
          - {labels: '{alertname="KeelwaySlotsExpiring", instance="SlotsExpiring"}', value: 1}
          - {labels: '{alertname="KeelwayLeaderConflict", instance="LeaderConflict"}', value: 1}
          - {labels: '{alertname="KeelwayShortLog", instance="ShortLog"}', value: 1}
          - {labels: '{alertname="KeelwayNoPeers", instance="NoPeers"}', value: 1}
          - {labels: '{alertname="KeelwayMuchRepair", instance="MuchRepair"}', value: 1}
          - {labels: '{alertname="KeelwayOtherStakes", instance="OtherStakes"}', value: 1}
          - {labels: '{alertname="KeelwayReloadRefused", instance="ReloadRefused"}', value: 1}
          - {labels: '{alertname="KeelwayDutyUndone", instance="DutyUndone"}', value: 1}
          - {labels: '{alertname="KeelwayRestarting", instance="Restarting"}', value: 1}

  - name: a fault that starts at 5 minutes raises only what is true, within 90 s
    interval: 15s
    input_series:
      - {series: 'keelway_serving{instance="validator dead"}', values: 1x80}
      - {series: 'keelway_subscribers{instance="validator dead"}', values: 1x19 0x60}
      - {series: 'keelway_consumer_lag_events{instance="validator dead", consumer="validator"}', values: 0x19 stale}
      - {series: 'keelway_subscribers{instance="one of two dead"}', values: 2x19 1x60}
      - {series: 'keelway_consumer_lag_events{instance="one of two dead", consumer="validator"}', values: 0x19 stale}
      - {series: 'keelway_consumer_lag_events{instance="one of two dead", consumer="indexer"}', values: 0x80}
      - {series: 'keelway_serving{instance="spare"}', values: 1x80}
      - {series: 'keelway_subscribers{instance="spare"}', values: 0x80}
      - {series: 'keelway_spare{instance="spare"}', values: 1x80}
      - {series: 'keelway_serving{instance="tcp cut"}', values: 1x80}
      - {series: 'keelway_ready{instance="tcp cut"}', values: 1x19 0x60}
      - {series: 'keelway_peers_listed{instance="tcp cut"}', values: 9x80}
      - {series: 'keelway_peers_connected{instance="tcp cut"}', values: 4x19 0x60}
      - {series: 'keelway_repaired_sets_total{instance="udp closed"}', values: 0x19 0+100x60}
      - {series: 'keelway_last_packet_age_seconds{instance="udp closed"}', values: 0x19 0+15x60}
      - {series: 'keelway_repaired_sets_total{instance="udp never open"}', values: 0x19 0+100x60}
      - {series: 'keelway_repaired_sets_total{instance="idle chain"}', values: 7x80}
      - {series: 'keelway_last_packet_age_seconds{instance="idle chain"}', values: 0+15x80}
      - {series: 'keelway_serving{instance="disk full"}', values: 1x80}
      - {series: 'keelway_ready{instance="disk full"}', values: 1x19 0x60}
      - {series: 'keelway_disk_stalled{instance="disk full"}', values: 0x19 1x60}
      - {series: 'keelway_recoveries_total{instance="filling"}', values: 0+400x80}
      - {series: 'keelway_repaired_sets_total{instance="filling"}', values: 0+300x80}
      - {series: 'keelway_slots_to_fill{instance="filling"}', values: 9000-100x80}
      - {series: 'keelway_last_packet_age_seconds{instance="filling"}', values: 0x80}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 6m30s
        exp_samples: &true_alerts
          - {labels: '{alertname="KeelwayNoConsumer", instance="validator dead"}', value: 1}
          - {labels: '{alertname="KeelwayConsumerGone", instance="one of two dead"}', value: 1}
          - {labels: '{alertname="KeelwayNoPeers", instance="tcp cut"}', value: 1}
          - {labels: '{alertname="KeelwayUdpClosed", instance="udp closed"}', value: 1}
          - {labels: '{alertname="KeelwayUdpClosed", instance="udp never open"}', value: 1}
          - {labels: '{alertname="KeelwayDiskFull", instance="disk full"}', value: 1}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: *true_alerts

  - name: a closed UDP port raises its alert though some seconds bring no repair
    interval: 1s
    input_series:
      - series: keelway_repaired_sets_total
        values: 0+1x10 10x3 10+1x10 20x3 20+1x10 30x3 30+1x10 40x3 40+1x10 50x3 50+1x10 60x3 60+1x10 70x3 70+1x10 80x3
      - {series: keelway_last_packet_age_seconds, values: 10+1x119}
    promql_expr_test:
      - expr: count(ALERTS{alertname="KeelwayUdpClosed", alertstate="firing"})
        eval_time: 110s
        exp_samples: [{labels: '{}', value: 1}]

  - name: an identity with two members or none raises an alert, and a failover does not
    interval: 15s
    input_series:
      - {series: 'keelway_member{instance="a", identity="failover"}', values: 1x19 1 0x5}
      - {series: 'keelway_member{instance="b", identity="failover"}', values: 0x19 1 1x5}
      - {series: 'keelway_member{instance="c", identity="two"}', values: 1x25}
      - {series: 'keelway_member{instance="d", identity="two"}', values: 1x25}
      - {series: 'keelway_member{instance="e", identity="none"}', values: 0x25}
    promql_expr_test:
      - expr: count by (alertname, identity) (max_over_time(ALERTS{alertstate="firing"}[6m]))
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="KeelwayTwoMembers", identity="two"}', value: 1}
          - {labels: '{alertname="KeelwayNoMember", identity="none"}', value: 1}

  # It is evaluated between two scrapes, where a range of one minute holds only one sample.
  - name: the rules with a rate also fire at Prometheus's default scrape interval
    interval: 1m
    input_series:
      - {series: 'keelway_repaired_sets_total{instance="UdpClosed"}', values: 0+100x20}
      - {series: 'keelway_blocks_total{instance="NoBlocks"}', values: 5x20}
      - {series: 'keelway_blocks_total{instance="Lagging"}', values: 0+150x20}
      - {series: 'keelway_lag_slots{instance="Lagging"}', values: 12x20}
      - {series: 'keelway_packets_total{instance="Overloaded", outcome="turned_away"}', values: 0+9x20}
      - {series: 'keelway_dropped_sets_total{instance="MemoryPressure", reason="pressure"}', values: 0+9x20}
      - {series: 'keelway_relay_dropped_total{instance="DutyUndone"}', values: 0+9x20}
      - {series: 'keelway_recoveries_total{instance="MuchRepair"}', values: 0+100x20}
      - {series: 'keelway_repaired_sets_total{instance="MuchRepair"}', values: 0+6x20}
      - {series: 'keelway_last_packet_age_seconds{instance="MuchRepair"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 19m30s
        exp_samples:
          - {labels: '{alertname="KeelwayUdpClosed", instance="UdpClosed"}', value: 1}
          - {labels: '{alertname="KeelwayNoBlocks", instance="NoBlocks"}', value: 1}
          - {labels: '{alertname="KeelwayLagging", instance="Lagging"}', value: 1}
          - {labels: '{alertname="KeelwayOverloaded", instance="Overloaded"}', value: 1}
          - {labels: '{alertname="KeelwayMemoryPressure", instance="MemoryPressure"}', value: 1}
          - {labels: '{alertname="KeelwayDutyUndone", instance="DutyUndone"}', value: 1}
          - {labels: '{alertname="KeelwayMuchRepair", instance="MuchRepair"}', value: 1}

  - name: the rules about slots count a round's seats
    interval: 15s
    input_series:
      - {series: 'keelway_proposers{instance="sound"}', values: 16x80}
      - {series: 'keelway_slot_pace_seconds{instance="sound"}', values: 0.4x80}
      - {series: 'keelway_blocks_total{instance="sound"}', values: 0+600x80}
      - {series: 'keelway_lag_slots{instance="sound"}', values: -15x80}
      - {series: 'keelway_abandoned_slots_total{instance="sound", reason="expired"}', values: 0+10x80}
      - {series: 'keelway_proposers{instance="late"}', values: 16x80}
      - {series: 'keelway_slot_pace_seconds{instance="late"}', values: 0.4x80}
      - {series: 'keelway_blocks_total{instance="late"}', values: 0+600x80}
      - {series: 'keelway_lag_slots{instance="late"}', values: 200x80}
      - {series: 'keelway_abandoned_slots_total{instance="late", reason="expired"}', values: 0+40x80}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KeelwayLagging", instance="late"}', value: 1}
          - {labels: '{alertname="KeelwaySlotsExpiring", instance="late"}', value: 1}

  - name: the rules about slots go by their pace
    interval: 15s
    input_series:
      - {series: 'keelway_slot_pace_seconds{instance="fast"}', values: 0.2x80}
      - {series: 'keelway_schedule_slots_left{instance="fast"}', values: 30000x80}
      - {series: 'keelway_schedule_left_seconds{instance="fast"}', values: 6000x80}
      - {series: 'keelway_blocks_total{instance="fast"}', values: 0+75x80}
      - {series: 'keelway_lag_slots{instance="fast"}', values: 15x80}
      - {series: 'keelway_abandoned_slots_total{instance="fast", reason="expired"}', values: 0+3x80}
      - {series: 'keelway_slot_pace_seconds{instance="slow"}', values: 2x80}
      - {series: 'keelway_schedule_slots_left{instance="slow"}', values: 9000x80}
      - {series: 'keelway_schedule_left_seconds{instance="slow"}', values: 18000x80}
      - {series: 'keelway_blocks_total{instance="slow"}', values: 0+7x80}
      - {series: 'keelway_lag_slots{instance="slow"}', values: 15x80}
      - {series: 'keelway_abandoned_slots_total{instance="slow", reason="expired"}', values: 0+1x80}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KeelwayScheduleEnding", instance="fast"}', value: 1}
          - {labels: '{alertname="KeelwayLagging", instance="slow"}', value: 1}
          - {labels: '{alertname="KeelwaySlotsExpiring", instance="slow"}', value: 1}
