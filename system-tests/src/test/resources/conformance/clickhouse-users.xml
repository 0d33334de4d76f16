<clickhouse>
  <profiles>
    <default><async_insert>0</async_insert><distributed_foreground_insert>1</distributed_foreground_insert></default>
    <read_only><readonly>1</readonly></read_only>
    <constrained>
      <max_execution_time>30</max_execution_time>
      <use_query_cache>1</use_query_cache>
      <limit>1</limit>
      <constraints>
        <max_execution_time><max>30</max></max_execution_time>
        <max_threads><readonly/></max_threads>
        <max_query_size><max>300000</max></max_query_size>
      </constraints>
    </constrained>
    <nonstandard>
      <join_use_nulls>1</join_use_nulls>
      <transform_null_in>1</transform_null_in>
      <aggregate_functions_null_for_empty>1</aggregate_functions_null_for_empty>
    </nonstandard>
    <read_only_nonstandard><profile>nonstandard</profile><profile>exact</profile></read_only_nonstandard>
    <read_only_cached><use_query_cache>1</use_query_cache><readonly>1</readonly></read_only_cached>
    <quoting><compatibility>25.3</compatibility><date_time_output_format>iso</date_time_output_format></quoting>
    <read_only_quoting><output_format_json_quote_64bit_integers>1</output_format_json_quote_64bit_integers><readonly>1</readonly></read_only_quoting>
    <older_version><compatibility>25.3</compatibility></older_version>
    <ordered><optimize_aggregation_in_order>1</optimize_aggregation_in_order></ordered>
    <merge_join><join_algorithm>full_sorting_merge</join_algorithm></merge_join>
    <read_only_merge_join><profile>merge_join</profile><readonly>1</readonly></read_only_merge_join>
    <read_only_direct_join><join_algorithm>direct</join_algorithm><readonly>1</readonly></read_only_direct_join>
    <short_queries><max_query_size>10000</max_query_size><readonly>1</readonly></short_queries>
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
      <readonly>1</readonly>
    </exact>
    <exact_with_text_indexes>
      <profile>exact</profile><use_skip_indexes>1</use_skip_indexes>
      <query_plan_direct_read_from_text_index>1</query_plan_direct_read_from_text_index>
    </exact_with_text_indexes>
  </profiles>
  <users>
    <default><password/><profile>default</profile></default>
    <read_only>
      <password/><profile>read_only</profile>
      <grants><query>GRANT SELECT ON database*.*, SELECT ON system.events, SELECT ON system.processes</query></grants>
    </read_only>
    <exact_read_only>
      <password/><profile>exact</profile>
      <grants><query>GRANT SELECT ON database*.*, SELECT ON system.events, SELECT ON system.processes</query></grants>
    </exact_read_only>
    <searching_read_only>
      <password/><profile>exact_with_text_indexes</profile>
      <grants><query>GRANT SELECT ON database*.*</query></grants>
    </searching_read_only>
    <with_constant_counters>
      <password/><profile>default</profile>
      <grants><query>GRANT SELECT, dictGet ON database*.*, SELECT ON system.events, SELECT ON system.processes, SELECT ON system.dictionaries</query></grants>
      <databases><system>
        <events><filter>event NOT IN ('OtherQueryTimeMicroseconds', 'MutationTotalParts', 'Merge')</filter></events>
        <processes><filter>query_kind = 'Select'</filter></processes>
      </system></databases>
    </with_constant_counters>
    <without_counters>
      <password/><profile>read_only</profile>
      <grants><query>GRANT SELECT ON database*.*</query></grants>
    </without_counters>
    <unprivileged>
      <password/><profile>default</profile>
      <grants><query>GRANT SELECT ON database*.*, SELECT ON system.events, SELECT ON system.processes</query></grants>
    </unprivileged>
    <dictionary_reader>
      <password/><profile>default</profile>
      <grants><query>GRANT SELECT, dictGet ON database*.*, SELECT ON system.events, SELECT ON system.processes</query></grants>
    </dictionary_reader>
    <dictionary_listing>
      <password/><profile>default</profile>
      <grants><query>GRANT SELECT, dictGet ON database*.*, SELECT ON system.events, SELECT ON system.processes, SELECT ON system.dictionaries</query></grants>
    </dictionary_listing>
    <without_indexes><password/><profile>without_indexes</profile></without_indexes>
    <constrained><password/><profile>constrained</profile></constrained>
    <nonstandard><password/><profile>nonstandard</profile></nonstandard>
    <read_only_nonstandard><password/><profile>read_only_nonstandard</profile></read_only_nonstandard>
    <read_only_cached><password/><profile>read_only_cached</profile></read_only_cached>
    <read_only_view_policy>
      <password/><profile>read_only</profile>
      <grants><query>GRANT SELECT ON reports.*, SELECT ON system.events, SELECT ON system.processes</query><query>GRANT SELECT ON system.row_policies</query></grants>
      <databases><reports><viewed><filter>k = 2</filter></viewed></reports></databases>
    </read_only_view_policy>
    <read_only_unlisted_view_policy>
      <password/><profile>read_only</profile>
      <grants><query>GRANT SELECT ON reports.*, SELECT ON system.events, SELECT ON system.processes</query></grants>
      <databases><reports><viewed><filter>k = 2</filter></viewed></reports></databases>
    </read_only_unlisted_view_policy>
    <unlisted_policy>
      <password/><profile>default</profile>
      <grants><query>GRANT SELECT ON unlisted.*, SELECT ON system.events, SELECT ON system.processes</query><query>GRANT SELECT ON system.parts</query></grants>
      <databases>
        <unlisted>
          <t><filter>k IN (SELECT k FROM unlisted.allowed)</filter></t>
          <scalar><filter>k = (SELECT max(k) FROM unlisted.allowed)</filter></scalar>
          <constant><filter>k IN (1, 7)</filter></constant>
        </unlisted>
      </databases>
    </unlisted_policy>
    <filtered>
      <password/><profile>default</profile>
      <databases>
        <policy><t><filter>day IN (SELECT day FROM policy.published_days)</filter></t></policy>
      </databases>
    </filtered>
    <quoting><password/><profile>quoting</profile></quoting>
    <read_only_quoting><password/><profile>read_only_quoting</profile></read_only_quoting>
    <older_version><password/><profile>older_version</profile></older_version>
    <ordered><password/><profile>ordered</profile></ordered>
    <tenant>
      <password/><profile>default</profile>
      <grants><query>GRANT SELECT ON tenants.*, SELECT ON system.events, SELECT ON system.processes</query></grants>
      <databases><tenants><t><filter>tenant = 'west'</filter></t></tenants></databases>
    </tenant>
    <merge_join><password/><profile>merge_join</profile></merge_join>
    <read_only_merge_join><password/><profile>read_only_merge_join</profile></read_only_merge_join>
    <searching>
      <password/><profile>default</profile>
      <databases><searched><t><filter>id IN (SELECT id FROM searched.notes WHERE hasAllTokens(body, 'late'))</filter></t></searched></databases>
    </searching>
    <searching_without_parts>
      <password/><profile>default</profile>
      <grants><query>GRANT SELECT ON searched.*, SELECT ON system.events, SELECT ON system.processes</query><query>GRANT SELECT ON system.row_policies</query></grants>
      <databases><searched><t><filter>id IN (SELECT id FROM searched.notes WHERE hasAllTokens(body, 'late'))</filter></t></searched></databases>
    </searching_without_parts>
    <searching_without_policies>
      <password/><profile>default</profile>
      <grants><query>GRANT SELECT ON searched.*, SELECT ON system.events, SELECT ON system.processes</query><query>GRANT SELECT ON system.parts</query></grants>
      <databases><searched><t><filter>id IN (SELECT id FROM searched.notes WHERE hasAllTokens(body, 'late'))</filter></t></searched></databases>
    </searching_without_policies>
    <read_only_direct_join><password/><profile>read_only_direct_join</profile></read_only_direct_join>
    <merge_policy>
      <password/>
      <profile>default</profile>
      <databases><guarded><merged><filter>k = 2</filter></merged></guarded></databases>
    </merge_policy>
    <unlisted_merge_policy>
      <password/>
      <profile>default</profile>
      <grants><query>GRANT SELECT ON guarded.*, SELECT ON system.events, SELECT ON system.processes</query></grants>
      <databases><guarded><merged><filter>k = 2</filter></merged></guarded></databases>
    </unlisted_merge_policy>
    <short_queries><password/><profile>short_queries</profile></short_queries>
    <view_policy>
      <password/>
      <profile>exact</profile>
      <databases><indexed><guarded><filter>k = 2</filter></guarded></indexed></databases>
    </view_policy>
    <unlisted_view_policy>
      <password/>
      <profile>exact</profile>
      <grants><query>GRANT SELECT ON indexed.*, SELECT ON system.events, SELECT ON system.processes</query></grants>
      <databases><indexed><guarded><filter>k = 2</filter></guarded></indexed></databases>
    </unlisted_view_policy>
    <unqualified_policy>
      <password/>
      <profile>default</profile>
      <databases>
        <unqualified>
          <by_subquery><filter>k IN (SELECT k FROM allowed)</filter></by_subquery>
          <by_name><filter>k + 0 IN allowed</filter></by_name>
        </unqualified>
      </databases>
    </unqualified_policy>
  </users>
</clickhouse>
