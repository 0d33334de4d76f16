<clickhouse>
  <users>
    <slow_policy>
      <password/><profile>default</profile>
      <databases><filtered><t>
        <filter>k >= (SELECT count() FROM filtered.delays WHERE sleepEachRow(2) + sleepEachRow(2.1))</filter>
      </t></filtered></databases>
    </slow_policy>
  </users>
</clickhouse>
