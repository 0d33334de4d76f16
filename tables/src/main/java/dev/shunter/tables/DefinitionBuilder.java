package dev.shunter.tables;

import com.google.common.collect.Iterables;
import dev.shunter.core.catalog.ColumnCollation;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.conversion.Casts;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.pgwire.ResultColumn;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.Statement;
import dev.shunter.sql.TableCommand;
import dev.shunter.sql.TableCommand.Check;
import dev.shunter.sql.TableCommand.ColumnClause;
import dev.shunter.sql.TableCommand.Element;
import dev.shunter.sql.TableCommand.Identity;
import dev.shunter.sql.TableCommand.Index;
import dev.shunter.sql.TableCommand.IndexKind;
import dev.shunter.sql.binder.Coercer;
import dev.shunter.sql.lexer.Lexer;
import dev.shunter.sql.lexer.Token;
import dev.shunter.sql.syntax.TypeName;
import dev.shunter.tables.TableDefinition.ColumnDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Adds columns and constraints to a definition, and validates them. */
final class DefinitionBuilder {
  private static final int MAXIMUM_COLUMN_COUNT = 1600;
  private static final int MAXIMUM_CONSTRAINT_COUNT = 1000;

  private final TableSession session;
  private final TableDefinition base;
  private final List<ColumnDefinition> columns;
  private final List<Index> indexes;
  private final List<TableDefinition.Check> checks;

  DefinitionBuilder(TableSession session, TableDefinition base) {
    this.session = session;
    this.base = base;
    columns = new ArrayList<>(base.columns());
    indexes = new ArrayList<>(base.indexes());
    checks = new ArrayList<>(base.checks());
  }

  /**
   * Returns {@code table} with {@code elements}. It stores that table, since the expressions are
   * analyzed in the session's catalog.
   */
  CreatedTable addElements(CreatedTable table, List<Element> elements) {
    for (Element element : elements) {
      switch (element) {
        case ColumnClause clause -> addColumn(resolveColumn(clause));
        case TableCommand.LikeClause(var source) -> addColumnsOf(source);
        case Index _, Check _ -> {}
      }
    }
    Iterables.filter(elements, Index.class).forEach(this::addIndex);
    TableDefinition definition = buildDefinition();
    session.getTables().putTable(table.withDefinition(definition));
    for (ColumnDefinition column : columns.subList(base.columns().size(), columns.size())) {
      if (column.defaultValue() != null) {
        RowExpressions.compileDefault(session, definition, column);
      }
    }
    for (Check check : Iterables.filter(elements, Check.class)) {
      StoredExpression condition = StoredExpression.create(check.conditionText(), base, session);
      Set<String> usedNames =
          RowExpressions.compileCheck(session, definition, condition).getUsedColumnNames();
      String infix = usedNames.size() == 1 ? "_" + Iterables.getOnlyElement(usedNames) : "";
      checks.add(new TableDefinition.Check(chooseName(check.name(), infix, "_check"), condition));
    }
    CreatedTable result = table.withDefinition(buildDefinition());
    session.getTables().putTable(result);
    return result;
  }

  void addColumn(ColumnDefinition column) {
    if (columns.size() == MAXIMUM_COLUMN_COUNT) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS,
          "tables can have at most " + MAXIMUM_COLUMN_COUNT + " columns");
    }
    if (findColumn(column.name()) >= 0) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN, "column \"" + column.name() + "\" specified more than once");
    }
    if (column.type().containsKind(TypeKind.RECORD)
        || column.type().containsKind(TypeKind.UNKNOWN)) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "column \"%s\" has pseudo-type %s".formatted(column.name(), column.type()));
    }
    columns.add(column);
  }

  TableDefinition buildDefinition() {
    if (columns.isEmpty() && !base.isTemporary()) {
      throw SqlException.createUnsupported("a saved table without columns");
    }
    return new TableDefinition(
        base.id(),
        base.name(),
        base.owner(),
        List.copyOf(columns),
        List.copyOf(indexes),
        List.copyOf(checks),
        base.commitAction(),
        base.materialization(),
        base.comments());
  }

  private ColumnDefinition resolveColumn(ColumnClause clause) {
    TypeName name = clause.type();
    Type type =
        Types.findByName(name.name()) == null
                && session.getCatalog().findType(name.name(), List.of(), session.getSearchPath())
                    instanceof Type enumType
            ? (name.isArray() ? Type.createArray(enumType) : enumType)
            : Coercer.resolveType(name);
    if (clause.identity() != Identity.NONE && !Types.isInteger(type)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "identity column type must be smallint, integer, or bigint");
    }
    return new ColumnDefinition(
        clause.name(),
        type,
        clause.isNotNull(),
        clause.defaultText() instanceof String text
            ? StoredExpression.create(normalizeDefault(text, type), base, session)
            : null,
        clause.identity(),
        ColumnCollation.getDefault(type));
  }

  /** As in PostgreSQL, the catalogs show the value of a string such as {@code 'today'}. */
  private String normalizeDefault(String text, Type type) {
    List<Token> tokens = Lexer.tokenize(text, 0, text.length());
    if (tokens.size() != 2 || tokens.getFirst().kind() != Token.Kind.STRING) {
      return text;
    }
    Type baseType = type.withoutModifiers();
    EvaluationContext context = session.getEvaluationContext();
    Object value = Casts.cast(tokens.getFirst().text(), Type.UNKNOWN, baseType, context);
    return Quoting.quoteLiteral(
        Casts.formatValue(baseType, Objects.requireNonNull(value), context));
  }

  private void addColumnsOf(Statement.ViewName source) {
    List<ResultColumn> sourceColumns =
        session.describeQuery(
            Stream.of(source.schema(), source.name())
                .filter(Objects::nonNull)
                .map(Quoting::quoteIdentifier)
                .collect(Collectors.joining(".", "TABLE ", "")));
    Set<String> notNullNames =
        Stream.ofNullable(session.findRelation(source.schema(), source.name()))
            .flatMap(relation -> Stream.ofNullable(relation.table()))
            .flatMap(table -> table.columns().stream())
            .filter(column -> !column.isNullable())
            .map(TableColumn::name)
            .collect(Collectors.toSet());
    for (ResultColumn column : sourceColumns) {
      addColumn(
          ColumnDefinition.createFromResult(
              column.name(), column, notNullNames.contains(column.name())));
    }
  }

  private void addIndex(Index index) {
    boolean isPrimary = index.kind() == IndexKind.PRIMARY_KEY;
    if (isPrimary && indexes.stream().anyMatch(each -> each.kind() == IndexKind.PRIMARY_KEY)) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"" + base.name().name() + "\" are not allowed");
    }
    for (String name : index.columnNames()) {
      int columnIndex = requireKeyColumn(index, name);
      if (isPrimary) {
        columns.set(columnIndex, columns.get(columnIndex).withNotNull());
      }
    }
    String infix = isPrimary ? "" : "_" + String.join("_", index.columnNames());
    String suffix =
        switch (index.kind()) {
          case PRIMARY_KEY -> "_pkey";
          case UNIQUE_CONSTRAINT -> "_key";
          case UNIQUE_INDEX, PLAIN_INDEX -> "_idx";
        };
    indexes.add(
        new Index(
            chooseName(index.name(), infix, suffix),
            index.kind(),
            index.columnNames(),
            index.areNullsDistinct()));
  }

  private int requireKeyColumn(Index index, String name) {
    int columnIndex = findColumn(name);
    if (columnIndex < 0) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" named in key does not exist");
    }
    if (Collections.frequency(index.columnNames(), name) > 1) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" appears twice in a key");
    }
    Type type = columns.get(columnIndex).type();
    if (!Types.isOrderable(type)) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "data type " + type + " has no default operator class for access method \"btree\"");
    }
    if (index.kind() != IndexKind.PLAIN_INDEX
        && !columns.get(columnIndex).collation().isDeterministic()) {
      throw SqlException.createUnsupported(
              "a key on column \"" + name + "\", whose collation is nondeterministic,")
          .withHint("Create the column with COLLATE \"default\" in the query.");
    }
    return columnIndex;
  }

  private int findColumn(String name) {
    return Iterables.indexOf(columns, column -> column.name().equals(name));
  }

  /** Returns {@code writtenName}, or if that is empty a free name in PostgreSQL's pattern. */
  private String chooseName(String writtenName, String infix, String suffix) {
    if (indexes.size() + checks.size() >= MAXIMUM_CONSTRAINT_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "tables can have at most " + MAXIMUM_CONSTRAINT_COUNT + " constraints and indexes");
    }
    if (!writtenName.isEmpty()) {
      if (isNameTaken(writtenName)) {
        throw TableLookup.createDuplicateError(writtenName);
      }
      return writtenName;
    }
    String stem = Texts.getPrefix(base.name().name() + infix, 54) + suffix;
    String name = stem;
    for (int number = 1; isNameTaken(name); number++) {
      name = stem + number;
    }
    return name;
  }

  private boolean isNameTaken(String name) {
    return indexes.stream().anyMatch(index -> index.name().equals(name))
        || checks.stream().anyMatch(check -> check.name().equals(name))
        || name.equals(base.name().name())
        || new TableLookup(session).isNameTaken(new RelationName(base.name().schema(), name));
  }
}
