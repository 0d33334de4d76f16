package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createError;
import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;
import static dev.shunter.sql.lexer.SqlErrors.locateErrors;

import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.type.CoercionContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.Statement;
import dev.shunter.sql.TableWrite;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.syntax.FromItem;
import dev.shunter.sql.syntax.Query;
import dev.shunter.sql.syntax.Term;
import dev.shunter.sql.syntax.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Binds INSERT, UPDATE or DELETE to the query that {@link TableWrite} describes. */
public final class WriteBinder {
  private final BindingContext context;
  private final Write write;
  private final TableWrite.Kind kind;
  private final Table table;
  private final List<Integer> defaultIndexes = new ArrayList<>();
  private List<Integer> columnIndexes;

  public WriteBinder(BindingContext context, Write write) {
    this.context = context;
    this.write = write;
    kind =
        write.rows() instanceof Write.ChangedRows rows
            ? (rows.values().isEmpty() ? TableWrite.Kind.DELETE : TableWrite.Kind.UPDATE)
            : TableWrite.Kind.INSERT;
    table = locateErrors(write.table().offset(), this::findTable);
    columnIndexes = kind == TableWrite.Kind.DELETE ? List.of() : findColumnIndexes();
  }

  public BoundQuery bindQuery() {
    return new CommonTableBinder(context)
        .bindWithTables(
            write.commonTables(),
            Scope.createRoot(),
            scope ->
                switch (write.rows()) {
                  case Write.InsertedValues(var rows) -> bindValues(rows, scope);
                  case Write.InsertedQuery(var query) -> bindInsertedQuery(query, scope);
                  case Write.ChangedRows rows -> bindChangedRows(rows, scope);
                });
  }

  /** Describes the result of {@link #bindQuery}, which must have been called. */
  public TableWrite getTableWrite() {
    return new TableWrite(kind, table, columnIndexes, defaultIndexes, write.options());
  }

  private Table findTable() {
    FromItem.NamedRelation name = write.table();
    Catalog catalog = context.getAnalysis().catalog();
    for (String schema : name.schema() == null ? context.getSearchPath() : List.of(name.schema())) {
      Table found = catalog.findTable(schema, name.name());
      if (found != null && found.handle() instanceof Table.Created) {
        return found;
      }
      if (found != null || catalog.findView(schema, name.name()) != null) {
        throw TableWrite.createReadOnlyError(kind.name());
      }
    }
    throw new SqlException(
        SqlState.UNDEFINED_TABLE,
        "relation \"" + new Statement.ViewName(name.schema(), name.name()) + "\" does not exist");
  }

  private List<Integer> findColumnIndexes() {
    List<String> names = new ArrayList<>();
    for (Term.Name column : write.columnNames()) {
      String name = column.parts().getFirst();
      locateErrors(column.offset(), () -> TableWrite.findColumnIndexes(table, List.of(name)));
      if (kind == TableWrite.Kind.UPDATE && names.contains(name)) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "multiple assignments to same column \"" + name + "\"");
      }
      names.add(name);
    }
    return TableWrite.findColumnIndexes(table, names);
  }

  /** Without a column list, INSERT may omit the last columns. */
  private void setValueCount(int valueCount) {
    int offset = write.table().offset();
    if (valueCount > columnIndexes.size()) {
      throw createSyntaxError(offset, "INSERT has more expressions than target columns");
    }
    if (valueCount < write.columnNames().size()) {
      throw createSyntaxError(offset, "INSERT has more target columns than expressions");
    }
    columnIndexes = columnIndexes.subList(0, valueCount);
  }

  private BoundQuery bindValues(List<List<Optional<Term>>> rows, Scope scope) {
    if (rows.stream().anyMatch(row -> row.size() != rows.getFirst().size())) {
      throw createSyntaxError(write.table().offset(), "VALUES lists must all be the same length");
    }
    setValueCount(rows.getFirst().size());
    return new QueryBinder(context).bindValues(replaceDefaults(rows), scope, this::coerceValues);
  }

  /** Replaces each DEFAULT by NULL, and appends a flag for each column that has one. */
  private List<List<Term>> replaceDefaults(List<List<Optional<Term>>> rows) {
    List<Integer> flaggedIndexes =
        IntStream.range(0, columnIndexes.size())
            .filter(index -> rows.stream().anyMatch(row -> row.get(index).isEmpty()))
            .boxed()
            .toList();
    flaggedIndexes.forEach(index -> defaultIndexes.add(columnIndexes.get(index)));
    List<List<Term>> termRows = new ArrayList<>();
    for (List<Optional<Term>> row : rows) {
      List<Term> terms = new ArrayList<>();
      row.forEach(value -> terms.add(value.orElseGet(() -> new Term.KeywordConstant(null, -1))));
      flaggedIndexes.forEach(
          index -> terms.add(new Term.KeywordConstant(row.get(index).isEmpty(), -1)));
      termRows.add(terms);
    }
    return termRows;
  }

  private BoundQuery bindInsertedQuery(Query query, Scope scope) {
    BoundQuery source = new QueryBinder(context).bindQuery(query, scope);
    setValueCount(source.outputs().size());
    return new BoundQuery(source.input(), source.names(), coerceValues(source.outputs()));
  }

  private BoundQuery bindChangedRows(Write.ChangedRows rows, Scope scope) {
    Column rowNumber = context.getFactory().createColumn("ctid", Type.BIGINT);
    Source source = bindTarget(rowNumber);
    QueryBlock block = new QueryBlock(Map.of());
    if (!rows.from().isEmpty()) {
      Source others = new FromBinder(context, scope, block).bindFrom(rows.from());
      source =
          JoinBinder.combineSources(
              source,
              others,
              new PlanNode.Join(
                  JoinKind.INNER, source.plan(), others.plan(), Expression.Literal.TRUE));
    }
    TermBinder terms = new TermBinder(context, scope.enterBlock(block, source));
    PlanBuilder builder = new PlanBuilder(context, block, source.plan());
    if (rows.where() instanceof Term where) {
      builder.addFilter(terms.bindCondition(Clause.WHERE, where, "WHERE"));
    }
    List<Term> values = replaceDefaults(List.of(rows.values())).getFirst();
    List<Expression> outputs = new ArrayList<>();
    coerceValues(block.bindInClause(Clause.UPDATE, () -> terms.bindTerms(values)))
        .forEach(value -> outputs.add(builder.prepareValue(value)));
    outputs.add(new Expression.ColumnReference(rowNumber));
    return new BoundQuery(
        new PlanNode.Sort(builder.getPlan(), List.of(new SortKey(rowNumber, false, false))),
        Collections.nCopies(outputs.size(), "?column?"),
        outputs);
  }

  /** Scans the table with {@code rowNumber} as a further column, which no name refers to. */
  private Source bindTarget(Column rowNumber) {
    Table numbered =
        new Table(
            table.backend(),
            table.schema(),
            table.name(),
            Nodes.concatenate(
                table.columns(), List.of(new TableColumn(rowNumber.name(), Type.BIGINT, false))),
            table.primaryKey(),
            table.accessPaths(),
            table.handle());
    List<Column> columns =
        table.columns().stream()
            .map(column -> context.getFactory().createColumn(column.name(), column.type()))
            .toList();
    String alias = write.options().alias();
    Source source =
        Source.createRelation(
            alias == null ? table.schema() : null,
            alias == null ? table.name() : alias,
            new PlanNode.Scan(
                numbered,
                Nodes.concatenate(columns, List.of(rowNumber)),
                IntStream.rangeClosed(0, columns.size()).boxed().toList()),
            columns.stream().map(Column::name).toList(),
            columns);
    context.recordTable(numbered);
    context.recordRelationUse(new RelationName(table.schema(), table.name()), source.fields());
    return source;
  }

  /** Applies assignment casts to those first {@code values} that belong to columns. */
  private List<Expression> coerceValues(List<Expression> values) {
    List<Expression> coerced = new ArrayList<>(values);
    for (int index = 0; index < columnIndexes.size(); index++) {
      TableColumn column = table.columns().get(columnIndexes.get(index));
      Type type = column.type().withoutModifiers();
      Expression value = values.get(index);
      if (!Types.canCoerce(value.type(), type, CoercionContext.ASSIGNMENT)) {
        throw createError(
                SqlState.DATATYPE_MISMATCH,
                context.getOffset(value),
                "column \"%s\" is of type %s but expression is of type %s"
                    .formatted(column.name(), type, value.type()))
            .withHint("You will need to rewrite or cast the expression.");
      }
      coerced.set(index, new Coercer(context).coerce(value, type));
    }
    return coerced;
  }
}
