package dev.shunter.pgcatalog;

import com.google.common.collect.Maps;
import dev.shunter.catalog.backend.BackendDirectory;
import dev.shunter.configuration.RecordBinder;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.ZeroBasedList;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.engine.report.JsonColumn;
import dev.shunter.engine.report.NoColumn;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table whose rows are computed from the node's state for the session that scans it. */
final class SystemTable implements Table.FixedOid, Table.Unprobed {
  /** The rows of one table. */
  @FunctionalInterface
  interface RowSource {
    Stream<Row> listRows(SessionContext session);
  }

  /** A source that finds rows by a column's value, without reading the others. */
  interface IndexedSource extends RowSource {
    Set<String> getIndexedColumns();

    /** Returns a superset of the rows that have one of {@code keys} in an indexed column. */
    Stream<Row> findRows(SessionContext session, String columnName, Collection<?> keys);
  }

  record SystemColumn(String name, Type type, @Nullable Object defaultValue) {}

  private static final Map<Class<?>, Type> COMPONENT_TYPES =
      Map.of(
          boolean.class, Type.BOOLEAN,
          Boolean.class, Type.BOOLEAN,
          int.class, Type.INTEGER,
          Integer.class, Type.INTEGER,
          long.class, Type.BIGINT,
          Long.class, Type.BIGINT,
          double.class, Type.DOUBLE,
          Double.class, Type.DOUBLE,
          Instant.class, Type.TIMESTAMPTZ,
          List.class, Type.createArray(Type.TEXT));

  private final String qualifiedName;
  private final long oid;
  private final List<SystemColumn> columns;
  private final Map<String, SystemColumn> columnsByName;
  private final RowSource source;

  SystemTable(String qualifiedName, long oid, List<SystemColumn> columns, RowSource source) {
    this.qualifiedName = qualifiedName;
    this.oid = oid;
    this.columns = columns;
    this.source = source;
    columnsByName = Maps.uniqueIndex(columns, SystemColumn::name);
  }

  /** Creates a table with one column per component of {@code recordClass}. */
  static <R extends Record> SystemTable createFromRecords(
      String qualifiedName,
      long oid,
      Class<R> recordClass,
      Function<SessionContext, List<R>> records) {
    return createFromRows(
        qualifiedName,
        oid,
        recordClass,
        session -> records.apply(session).stream().map(Row::createFromRecord));
  }

  /** As {@link #createFromRecords}, with the rows of {@code source}. */
  static SystemTable createFromRows(
      String qualifiedName, long oid, Class<? extends Record> recordClass, RowSource source) {
    List<SystemColumn> columns = new ArrayList<>();
    for (RecordComponent component : recordClass.getRecordComponents()) {
      if (!component.isAnnotationPresent(NoColumn.class)) {
        Type type =
            component.isAnnotationPresent(JsonColumn.class)
                ? Type.JSON
                : COMPONENT_TYPES.getOrDefault(component.getType(), Type.TEXT);
        columns.add(new SystemColumn(getColumnName(component), type, null));
      }
    }
    return new SystemTable(qualifiedName, oid, columns, source);
  }

  static String getColumnName(RecordComponent component) {
    return RecordBinder.getKey(component);
  }

  @Override
  public long getOid() {
    return oid;
  }

  /** Errs high for a table with indexes, so that joins read it by keys. */
  @Override
  public double getAssumedRowCount() {
    return source instanceof IndexedSource ? 100_000 : 10;
  }

  Table describeTable() {
    String[] names = qualifiedName.split("\\.", 2);
    return new Table(
        BackendDirectory.SYSTEM_BACKEND,
        names[0],
        names[1],
        columns.stream()
            .map(column -> new TableColumn(column.name(), column.type(), true))
            .toList(),
        List.of(),
        IntStream.range(0, columns.size())
            .filter(
                index ->
                    source instanceof IndexedSource rows
                        && rows.getIndexedColumns().contains(columns.get(index).name()))
            .mapToObj(List::of)
            .toList(),
        this);
  }

  /** Writes the rows that have one of the keys in each indexed column of {@code keysByColumn}. */
  void scanRows(
      SessionContext session,
      List<Integer> columnIndexes,
      Map<String, Set<Object>> keysByColumn,
      BatchSink sink) {
    List<SystemColumn> selected = columnIndexes.stream().map(columns::get).toList();
    BatchWriter writer = new BatchWriter(selected.stream().map(SystemColumn::type).toList(), sink);
    findRows(session, keysByColumn)
        .forEach(
            row -> {
              for (int index = 0; index < selected.size(); index++) {
                writer.getColumn(index).appendValue(readValue(row, selected.get(index)));
              }
              writer.endRow();
            });
    writer.finish();
  }

  private Stream<Row> findRows(SessionContext session, Map<String, Set<Object>> keysByColumn) {
    if (keysByColumn.isEmpty()) {
      return source.listRows(session);
    }
    var conditions = keysByColumn.entrySet();
    var smallest =
        Collections.min(conditions, Comparator.comparingInt(each -> each.getValue().size()));
    return ((IndexedSource) source)
        .findRows(session, smallest.getKey(), smallest.getValue())
        .filter(
            row ->
                conditions.stream()
                    .allMatch(
                        each ->
                            each.getValue()
                                .contains(
                                    readValue(
                                        row,
                                        Objects.requireNonNull(
                                            columnsByName.get(each.getKey()))))));
  }

  private static @Nullable Object readValue(Row row, SystemColumn column) {
    return boxValue(column.type(), row.getValue(column.name(), column.defaultValue()));
  }

  /** Converts a Java value to the boxed form of {@code type}. */
  private static @Nullable Object boxValue(Type type, @Nullable Object value) {
    return switch (value) {
      case null -> null;
      case String text -> text;
      case Boolean flag -> flag;
      case Instant time -> ChronoUnit.MICROS.between(Instant.EPOCH, time);
      case Number number when type.kind().getStorage() == TypeKind.Storage.LONG ->
          number.longValue();
      case Number number when type.kind().getStorage() == TypeKind.Storage.DOUBLE ->
          number.doubleValue();
      case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT);
      case Interval interval -> interval;
      case ZeroBasedList vector -> vector;
      case Collection<?> elements ->
          elements.stream().map(element -> boxValue(type.getElementType(), element)).toList();
      default -> value.toString();
    };
  }
}
