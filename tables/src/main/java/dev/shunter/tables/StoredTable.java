package dev.shunter.tables;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.shunter.access.UserDirectory;
import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.cluster.Protocol;
import dev.shunter.core.catalog.ColumnCollation;
import dev.shunter.core.text.CaseMapping;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.TableCommand;
import dev.shunter.sql.TableCommand.Identity;
import dev.shunter.sql.TableCommand.Index;
import dev.shunter.tables.TableDefinition.Check;
import dev.shunter.tables.TableDefinition.ColumnDefinition;
import dev.shunter.tables.workspace.StoredFile;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One version of a saved table, as the catalog stores it in JSON.
 *
 * @param version random, and new at each commit
 * @param userVersion the {@code version} of the last commit that was no scheduled refresh
 * @param isOwnerExact as in {@link dev.shunter.access.account.StoredView}
 * @param changedAt the time of the last commit of rows, for reports and for the schedule of
 *     refreshes
 */
record StoredTable(
    String version,
    String userVersion,
    String id,
    String schema,
    String name,
    String owner,
    boolean isOwnerExact,
    Instant changedAt,
    List<StoredColumn> columns,
    List<Index> indexes,
    List<Check> checks,
    @Nullable Materialization materialization,
    Map<String, String> comments,
    Map<String, Long> sequences,
    List<StoredFile> files) {
  static final CatalogSection<StoredTable> SECTION =
      new CatalogSection<>("tables", StoredTable.class, 128 << 20, Protocol.SAVED_TABLES);

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record StoredColumn(
      String name,
      StoredType type,
      boolean isNotNull,
      @Nullable StoredExpression defaultValue,
      @Nullable Identity identity,
      @Nullable ColumnCollation collation) {}

  /** A type; {@code name} and {@code labels} describe one of a backend. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record StoredType(
      TypeKind kind,
      @Nullable Integer precision,
      @Nullable Integer scale,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isArray,
      @Nullable String name,
      @Nullable List<String> labels) {
    static StoredType convertType(Type type) {
      Type scalar = type.getScalarType();
      return new StoredType(
          scalar.kind(),
          scalar.precision() == Type.UNCONSTRAINED ? null : scalar.precision(),
          scalar.scale() == Type.UNCONSTRAINED ? null : scalar.scale(),
          type.kind() == TypeKind.ARRAY,
          switch (scalar.kind()) {
            case CITEXT -> scalar.getCaseMapping().name();
            case ENUM, OPAQUE -> scalar.toString();
            default -> null;
          },
          scalar.kind() == TypeKind.ENUM ? scalar.getLabels() : null);
    }

    Type resolveType() {
      Type scalar =
          switch (kind) {
            case ENUM ->
                Type.createEnum(
                    requireNonNull(name), requireNonNullElse(labels, List.of()), List.of());
            case OPAQUE -> Type.createOpaque(requireNonNull(name));
            case CITEXT -> Type.createCitext(CaseMapping.valueOf(requireNonNull(name)));
            default ->
                new Type(
                    kind,
                    requireNonNullElse(precision, Type.UNCONSTRAINED),
                    requireNonNullElse(scale, Type.UNCONSTRAINED),
                    List.of());
          };
      return isArray ? Type.createArray(scalar) : scalar;
    }
  }

  static StoredTable convertTable(
      CreatedTable table, List<StoredFile> files, UserDirectory users, boolean isScheduled) {
    TableDefinition definition = table.definition();
    String version = UUID.randomUUID().toString();
    return new StoredTable(
        version,
        isScheduled ? requireNonNull(table.origin()).userVersion() : version,
        definition.id(),
        definition.name().schema(),
        definition.name().name(),
        definition.owner(),
        users.isPasswordRequired(),
        requireNonNullElseGet(table.changedAt(), Instant::now),
        definition.columns().stream()
            .map(
                column ->
                    new StoredColumn(
                        column.name(),
                        StoredType.convertType(column.type()),
                        column.isNotNull(),
                        column.defaultValue(),
                        column.identity() == Identity.NONE ? null : column.identity(),
                        column.collation().equals(ColumnCollation.DEFAULT)
                            ? null
                            : column.collation()))
            .toList(),
        definition.indexes(),
        definition.checks(),
        definition.materialization(),
        definition.comments(),
        Map.copyOf(table.sequences()),
        files);
  }

  /** Returns the definition, with the id that its owner has in {@code users}. */
  TableDefinition resolveDefinition(UserDirectory users) {
    return new TableDefinition(
        id,
        new RelationName(schema, name),
        resolveOwner(users),
        columns.stream()
            .map(
                column ->
                    new ColumnDefinition(
                        column.name(),
                        column.type().resolveType(),
                        column.isNotNull(),
                        column.defaultValue(),
                        requireNonNullElse(column.identity(), Identity.NONE),
                        requireNonNullElse(column.collation(), ColumnCollation.DEFAULT)))
            .toList(),
        indexes,
        checks,
        TableCommand.CommitAction.PRESERVE_ROWS,
        materialization,
        comments);
  }

  String resolveOwner(UserDirectory users) {
    return users.resolveOwner(owner, isOwnerExact, changedAt);
  }

  long countRows() {
    return files.stream().mapToLong(StoredFile::rowCount).sum();
  }

  long countFileBytes() {
    return files.stream().mapToLong(StoredFile::byteCount).sum();
  }
}
