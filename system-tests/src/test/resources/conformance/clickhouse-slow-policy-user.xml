<clickhouse>
  <users>
    <cluster_listing>
      <password/><profile>default</profile>
      <grants><query>GRANT SELECT ON database*.*, SELECT ON system.events, SELECT ON system.processes</query><query>GRANT SELECT ON system.clusters</query></grants>
    </cluster_listing>
    <read_only_cluster_listing>
      <password/><profile>ordered_read_only</profile>
      <grants><query>GRANT SELECT ON database*.*, SELECT ON system.events, SELECT ON system.processes, SELECT ON system.clusters</query></grants>
    </read_only_cluster_listing>
    <slow_policy>
      <password/><profile>default</profile>
      <databases><filtered><t>
        <filter>k >= (SELECT count() FROM filtered.delays WHERE sleepEachRow(2) + sleepEachRow(2.1))</filter>
      </t></filtered></databases>
    </slow_policy>
  </users>
</clickhouse>
