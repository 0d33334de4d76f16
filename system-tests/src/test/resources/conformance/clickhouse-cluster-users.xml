<clickhouse>
  <profiles>
    <default><async_insert>0</async_insert></default>
    <read_only><readonly>1</readonly></read_only>
    <ordered_read_only>
      <load_balancing>in_order</load_balancing><use_hedged_requests>0</use_hedged_requests><readonly>1</readonly>
    </ordered_read_only>
    <skipping><optimize_skip_unused_shards>1</optimize_skip_unused_shards></skipping>
    <shard><max_rows_to_read>100000</max_rows_to_read><read_overflow_mode>break</read_overflow_mode></shard>
    <read_only_shard><profile>shard</profile><readonly>1</readonly></read_only_shard>
    <merge_join><join_algorithm>full_sorting_merge</join_algorithm><readonly>1</readonly></merge_join>
    <without_indexes>
      <profile>default</profile><use_skip_indexes>0</use_skip_indexes>
      <query_plan_direct_read_from_text_index>0</query_plan_direct_read_from_text_index>
    </without_indexes>
    <exact>
      <use_skip_indexes>0</use_skip_indexes><use_skip_indexes_for_top_k>0</use_skip_indexes_for_top_k>
      <query_plan_direct_read_from_text_index>0</query_plan_direct_read_from_text_index>
      <optimize_use_projections>0</optimize_use_projections><optimize_use_projection_filtering>0</optimize_use_projection_filtering>
      <use_statistics_for_part_pruning>0</use_statistics_for_part_pruning><use_query_condition_cache>0</use_query_condition_cache>
      <max_replica_delay_for_distributed_queries>1</max_replica_delay_for_distributed_queries>
      <fallback_to_stale_replicas_for_distributed_queries>0</fallback_to_stale_replicas_for_distributed_queries>
      <profile>ordered_read_only</profile>
    </exact>
  </profiles>
  <users>
    <default><password/><profile>default</profile></default>
    <read_only>
      <password/><profile>read_only</profile>
      <grants><query>GRANT SELECT ON database*.*, SELECT ON system.events, SELECT ON system.processes</query></grants>
    </read_only>
    <ordered_read_only>
      <password/><profile>ordered_read_only</profile>
      <grants><query>GRANT SELECT ON database*.*, SELECT ON system.events, SELECT ON system.processes</query></grants>
    </ordered_read_only>
    <exact_read_only>
      <password/><profile>exact</profile>
      <grants><query>GRANT SELECT ON database*.*, SELECT ON system.events, SELECT ON system.processes</query></grants>
    </exact_read_only>
    <without_counters>
      <password/><profile>read_only</profile>
      <grants><query>GRANT SELECT ON database*.*</query></grants>
    </without_counters>
    <unprivileged>
      <password/><profile>default</profile>
      <grants><query>GRANT SELECT ON database*.*, SELECT ON system.events, SELECT ON system.processes</query></grants>
    </unprivileged>
    <without_indexes><password/><profile>without_indexes</profile></without_indexes>
    <skipping><password/><profile>skipping</profile></skipping>
    <shard><password/><profile>shard</profile></shard>
    <read_only_shard><password/><profile>read_only_shard</profile></read_only_shard>
    <merge_join><password/><profile>merge_join</profile></merge_join>
  </users>
</clickhouse>
