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
  </profiles>
  <users>
    <default><password/><profile>default</profile></default>
    <read_only>
      <password/><profile>read_only</profile>
      <grants><query>GRANT SELECT ON database*.*</query></grants>
    </read_only>
    <ordered_read_only>
      <password/><profile>ordered_read_only</profile>
      <grants><query>GRANT SELECT ON database*.*</query></grants>
    </ordered_read_only>
    <unprivileged>
      <password/><profile>default</profile>
      <grants><query>GRANT SELECT ON database*.*</query></grants>
    </unprivileged>
    <skipping><password/><profile>skipping</profile></skipping>
    <shard><password/><profile>shard</profile></shard>
    <read_only_shard><password/><profile>read_only_shard</profile></read_only_shard>
    <merge_join><password/><profile>merge_join</profile></merge_join>
  </users>
</clickhouse>
