package dev.shunter.bench.connectors;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.MaintenanceTask;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;

/** Reads through a connector, on one connection, with a session per statement as a query has. */
final class ConnectorReader implements Reader {
  private static final long TIMEOUT_NANOS = Duration.ofMinutes(5).toNanos();
  private static final JsonSetter.Value EMPTY_IF_ABSENT =
      JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY);
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .withConfigOverride(Map.class, override -> override.setSetterInfo(EMPTY_IF_ABSENT))
          .withConfigOverride(List.class, override -> override.setSetterInfo(EMPTY_IF_ABSENT))
          .build();

  private final Connector connector;
  private final PreparedFragment scan;
  private final PreparedFragment lookUp;

  ConnectorReader(Subject subject, Map<String, Object> configuration) {
    Map<String, Object> keys = new HashMap<>(configuration);
    Object type = keys.remove("type");
    keys.remove("max_connections");
    ConnectorFactory<?> factory =
        ServiceLoader.load(ConnectorFactory.class).stream()
            .map(ServiceLoader.Provider::get)
            .filter(candidate -> candidate.getType().equals(type))
            .findFirst()
            .orElseThrow();
    connector = createConnector(factory, subject.backend(), keys);
    Table table =
        connector.discoverTables().stream()
            .filter(candidate -> candidate.name().equals(subject.table()))
            .findFirst()
            .orElseThrow();
    List<String> names = table.columns().stream().map(TableColumn::name).toList();
    List<Integer> indexes = subject.columns().stream().map(names::indexOf).toList();
    List<Column> columns =
        indexes.stream()
            .map(index -> new Column(index, names.get(index), table.columns().get(index).type()))
            .toList();
    PlanNode allRows = new PlanNode.Scan(table, columns, indexes);
    Column key = columns.get(subject.columns().indexOf(subject.keyColumn()));
    Expression hasKey =
        new Expression.Comparison(
            ComparisonOperator.EQUAL,
            new Expression.ColumnReference(key),
            new Expression.Parameter(0, key.type()));
    scan = Objects.requireNonNull(connector.prepareFragment(allRows));
    lookUp =
        Objects.requireNonNull(connector.prepareFragment(new PlanNode.Filter(allRows, hasKey)));
  }

  @Override
  public long lookUpKey(long key) {
    if (connector.findMaintenanceTask() instanceof MaintenanceTask task) {
      task.runUntil(System.nanoTime() + TIMEOUT_NANOS);
    }
    return countRows(lookUp, key);
  }

  @Override
  public long scanTable() {
    return countRows(scan, 0);
  }

  @Override
  public void close() {
    connector.close();
  }

  private long countRows(PreparedFragment fragment, long key) {
    long[] rowCount = {0};
    EvaluationContext context = new EvaluationContext(List.of(key), ZoneOffset.UTC, 0, null);
    try (BackendSession session =
        connector.openSession(new SessionOptions(false, 1, System.nanoTime() + TIMEOUT_NANOS))) {
      session.executeFragment(
          fragment,
          new FragmentArguments(context, List.of(), 1),
          batch -> rowCount[0] += batch.rowCount());
      session.verifySnapshot();
    }
    return rowCount[0];
  }

  private static <C> Connector createConnector(
      ConnectorFactory<C> factory, String name, Map<String, Object> keys) {
    return factory.createConnector(
        name, MAPPER.convertValue(keys, factory.getConfigurationClass()));
  }
}
