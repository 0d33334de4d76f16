# Prometheus alerting rules. The scrape job is named "shunter", and its user has the grant shunter.backends.
groups:
  - name: shunter
    rules:
      - alert: ShunterPlannerDown
        expr: 'up{job="shunter"} == 0'
        for: 1m
        annotations:
          summary: '{{ $labels.instance }} does not answer.'
      - alert: ShunterPlannerNotReady
        expr: 'shunter_ready == 0'
        for: 2m
        annotations:
          summary: '{{ $labels.instance }} has no majority, or is drained or slow. Run "shunter cluster status".'
      - alert: ShunterBackendUnreachable
        expr: 'shunter_backend_available == 0'
        for: 1m
        annotations:
          summary: '{{ $labels.instance }} cannot reach backend {{ $labels.backend }}, whose queries get HV00N.'
      - alert: ShunterQueriesRefused
        expr: 'sum by (sqlstate) (rate(shunter_statement_errors_total{sqlstate=~"40001|53...|57P03|XX..."}[5m])) > 0.1'
        for: 5m
        annotations:
          summary: 'Statements fail with {{ $labels.sqlstate }}, which is not the fault of their SQL.'
      - alert: ShunterQueriesSlow
        expr: 'histogram_quantile(0.99, sum by (le) (rate(shunter_query_duration_seconds_bucket[5m]))) > 1'
        for: 10m
        annotations:
          summary: 'The p99 of queries is over 1 s.'
      - alert: ShunterBackendQueue
        expr: 'histogram_quantile(0.9, sum by (backend, le) (rate(shunter_backend_queue_duration_seconds_bucket[5m]))) > 0.5'
        for: 10m
        annotations:
          summary: 'A tenth of the statements wait over 0.5 s for backend {{ $labels.backend }}.'
      - alert: ShunterModelStalled
        expr: 'changes(shunter_model_version[5m]) == 0 and on (instance) sum by (instance) (rate(shunter_backend_statement_duration_seconds_count[5m])) > 1'
        for: 5m
        annotations:
          summary: '{{ $labels.instance }} serves queries, but its model does not change.'
      - alert: ShunterConfigurationRefused
        expr: 'shunter_configuration_valid == 0'
        for: 5m
        annotations:
          summary: '{{ $labels.instance }} refused its last reload. Run "shunter check-config".'
      - alert: ShunterMaterializedViewStale
        expr: 'shunter_refresh_delay_seconds > 600'
        annotations:
          summary: 'A materialized view is over ten minutes behind its refresh interval. See shunter.query_history.'
