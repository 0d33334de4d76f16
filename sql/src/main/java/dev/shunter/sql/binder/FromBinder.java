package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createError;
import static dev.shunter.sql.lexer.SqlErrors.locateErrors;
import static dev.shunter.sql.lexer.SqlErrors.quote;

import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.catalog.LongColumnNames;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.View;
import dev.shunter.core.catalog.View.Creation;
import dev.shunter.core.catalog.View.Dependency;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.type.Type;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.UndefinedColumnException;
import dev.shunter.sql.UndefinedRelationException;
import dev.shunter.sql.algebra.CommonTables;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.ViewBarriers;
import dev.shunter.sql.lexer.Lexer;
import dev.shunter.sql.parser.QueryParser;
import dev.shunter.sql.syntax.FromItem;
import dev.shunter.sql.syntax.FromItem.NamedRelation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds the FROM clause of one block. */
final class FromBinder {
  private final BindingContext context;
  private final Scope outer;
  private final QueryBlock block;

  FromBinder(BindingContext context, Scope outer, QueryBlock block) {
    this.context = context;
    this.outer = outer;
    this.block = block;
  }

  Source bindFrom(List<FromItem> items) {
    Source source = null;
    for (FromItem item : items) {
      Source next = bindItem(item, source == null ? Source.EMPTY : source);
      source =
          source == null
              ? next
              : JoinBinder.combineSources(
                  source, next, new Join(JoinKind.INNER, source.plan(), next.plan(), Literal.TRUE));
    }
    return source == null ? Source.EMPTY : source;
  }

  /** Returns {@code names} with its first elements replaced by {@code aliases}. */
  static List<String> renameColumns(
      List<String> names, List<String> aliases, String owner, int offset) {
    if (aliases.size() > names.size()) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          offset,
          "%s has %d columns available but %d columns specified"
              .formatted(owner, names.size(), aliases.size()));
    }
    return Nodes.concatenate(aliases, names.subList(aliases.size(), names.size()));
  }

  /** Binds {@code item}; {@code preceding} holds the items that a lateral reference can see. */
  private Source bindItem(FromItem item, Source preceding) {
    return switch (item) {
      case NamedRelation relation ->
          locateErrors(relation.offset(), () -> bindNamedRelation(relation));
      case FromItem.DerivedTable(var query, var isLateral) -> {
        BoundQuery bound =
            new QueryBinder(context)
                .bindQuery(query, isLateral ? outer.enterBlock(block, preceding) : outer);
        PlanNode plan = bound.projectOutputs(context);
        yield Source.createRelation(null, "", plan, bound.names(), plan.columns());
      }
      case FromItem.FunctionTable table -> bindFunctions(table, null, preceding);
      case FromItem.Aliased(var inner, var alias, var columnNames, var offset) -> {
        context.recordAlias(alias);
        Source source =
            inner instanceof FromItem.FunctionTable table
                ? bindFunctions(table, alias, preceding)
                : bindItem(inner, preceding);
        if (!columnNames.isEmpty()) {
          new AbsentNames(context, outer.enterBlock(block, source)).recordPositions();
        }
        source.fields().forEach(context::recordTypeSources);
        List<String> ownNames = source.fields().stream().map(Field::name).toList();
        List<String> names = renameColumns(ownNames, columnNames, "table " + quote(alias), offset);
        Source renamed =
            Source.createRelation(
                null,
                alias,
                source.plan(),
                names,
                source.fields().stream().map(Field::column).toList());
        if (inner instanceof FromItem.FunctionTable) {
          renamed =
              renamed.mapVariables(
                  variable -> variable.withRowMarker(source.variables().getFirst().rowMarker()));
        }
        if ((inner instanceof NamedRelation && source.variables().getFirst().schema() != null)
            || (inner instanceof FromItem.FunctionTable
                && !source.variables().getFirst().rowTypeNames().isEmpty())) {
          List<Field> currentFields = source.variables().getFirst().currentFields();
          yield renamed.mapVariables(
              variable -> variable.withRowTypeNames(ownNames).withCurrentFields(currentFields));
        }
        yield inner instanceof FromItem.FunctionTable
            ? renamed.mapVariables(RangeVariable::markScalar)
            : renamed;
      }
      case FromItem.RecordTable table -> {
        TermBinder terms = new TermBinder(context, outer.enterBlock(block, preceding));
        yield block.bindInClause(
            Clause.FROM_FUNCTION, () -> new FunctionTableBinder(terms).bindRecords(table));
      }
      case FromItem.SampledTable table -> bindSample(table, preceding);
      case FromItem.JoinedTable join -> {
        Source left = addRowMarker(bindItem(join.left(), preceding));
        Source right =
            addRowMarker(bindItem(join.right(), preceding.combineWith(left, left.plan())));
        yield locateErrors(
            join.offset(), () -> new JoinBinder(context, outer, block).bindJoin(join, left, right));
      }
    };
  }

  private Source addRowMarker(Source source) {
    if (!context.hasRowMarkers()
        || source.variables().size() != 1
        || source.variables().getFirst().rowMarker() != null
        || source.variables().getFirst().isPadded()) {
      return source;
    }
    Column marker = context.getFactory().createColumn("is_present", Type.BOOLEAN);
    return new Source(
        Nodes.addColumns(source.plan(), List.of(new Assignment(marker, Literal.TRUE))),
        List.of(source.variables().getFirst().withRowMarker(marker)),
        source.fields());
  }

  private Source bindSample(FromItem.SampledTable table, Source preceding) {
    Source source = bindItem(table.table(), preceding);
    TermBinder terms = new TermBinder(context, outer.enterBlock(block, preceding));
    Expression percentage =
        terms.coercer.coerceArgument(
            terms.bindInClause(Clause.FROM_FUNCTION, table.percentage()),
            Type.DOUBLE,
            "TABLESAMPLE",
            table.percentage().offset());
    PlanBuilder builder = new PlanBuilder(context, block, source.plan());
    builder.addFilter(context.getFactory().createCall("tablesample", percentage));
    PlanNode sample = builder.getPlan();
    // As in PostgreSQL, a subquery sees the same sample for each outer row.
    return new Source(
        CommonTables.isSelfContained(sample) ? context.addStatementRelation(sample) : sample,
        source.variables(),
        source.fields());
  }

  private Source bindFunctions(
      FromItem.FunctionTable table, @Nullable String alias, Source preceding) {
    TermBinder terms = new TermBinder(context, outer.enterBlock(block, preceding));
    return block.bindInClause(
        Clause.FROM_FUNCTION, () -> new FunctionTableBinder(terms).bindTable(table, alias));
  }

  private Source bindNamedRelation(NamedRelation relation) {
    String name = relation.name();
    CommonTableBinding commonTable = relation.schema() == null ? outer.findCommonTable(name) : null;
    if (commonTable != null) {
      CommonTableBinding.Use use = commonTable.createUse(relation.offset());
      return Source.createRelation(
          null,
          name,
          use.plan(),
          use.columnNames(),
          use.plan().columns().subList(0, use.columnNames().size()));
    }
    Creation creation = context.findViewCreation();
    List<String> schemas =
        relation.schema() == null ? context.getSearchPath() : List.of(relation.schema());
    for (String schema : schemas) {
      Dependency dependency = creation == null ? null : creation.findDependency(schema, name);
      if ((creation == null || dependency != null)
          && bindCatalogRelation(schema, relation, dependency) instanceof Source source) {
        context.recordRelationUse(new RelationName(schema, name), source.fields());
        context.recordRowType(new RelationName(schema, name), source.fields());
        return dependency == null ? source : selectColumns(source, dependency);
      }
      if (dependency != null) {
        // The view named this relation, so one of a later schema must not take its place.
        throw new UndefinedRelationException(
            "relation " + quote(schema + "." + name) + " does not exist",
            List.of(new RelationName(schema, name)));
      }
    }
    SqlException error =
        new UndefinedRelationException(
            "relation "
                + quote(relation.schema() == null ? name : relation.schema() + "." + name)
                + " does not exist",
            schemas.stream().map(schema -> new RelationName(schema, name)).toList());
    throw relation.schema() == null
        ? error.withHint("Qualify the name with its schema, or add that schema to search_path.")
        : error;
  }

  private @Nullable Source bindCatalogRelation(
      String schema, NamedRelation relation, @Nullable Dependency dependency) {
    Catalog catalog = context.getAnalysis().catalog();
    if (catalog.findView(schema, relation.name()) instanceof View view) {
      return bindView(view, relation.offset());
    }
    if (catalog.findTable(schema, relation.name()) instanceof Table table) {
      context.recordTable(table);
      Source source = bindTable(relation.isOnly() ? table.withoutChildren() : table);
      return dependency == null
          ? source
          : FixedColumnTypes.restoreTypes(
              context, source, table, context.getInnermostView(), dependency);
    }
    return null;
  }

  /**
   * Hides the columns that a relation gained after the creation of the view that names it. As in
   * PostgreSQL, its whole row has them.
   */
  private Source selectColumns(Source source, Dependency dependency) {
    Map<String, Column> columnsByName = new HashMap<>();
    source.fields().forEach(field -> columnsByName.put(field.name(), field.column()));
    if (columnsByName.size() < source.fields().size()) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "view " + quote(dependency.name()) + " has several columns with one name");
    }
    LongColumnNames.findCurrentNames(
            dependency.columnNames(), source.fields().stream().map(field -> field.name()).toList())
        .forEach(
            (storedName, name) -> columnsByName.putIfAbsent(storedName, columnsByName.get(name)));
    PlanNode input =
        source.plan() instanceof PlanNode.Project conversions && context.keepsFixedTypes()
            ? conversions.input()
            : source.plan();
    List<Table> tables = input instanceof Scan scan ? List.of(scan.table()) : List.of();
    List<Column> columns =
        dependency.columnNames().stream()
            .map(
                name ->
                    columnsByName.computeIfAbsent(
                        name, _ -> context.createDroppedColumn(name, tables)))
            .toList();
    boolean hasLaterColumn =
        source.fields().stream().anyMatch(field -> !columns.contains(field.column()));
    return Source.createRelation(
            dependency.schema(),
            dependency.name(),
            source.plan(),
            dependency.columnNames(),
            columns)
        .mapVariables(
            variable -> variable.withCurrentFields(hasLaterColumn ? source.fields() : List.of()));
  }

  private Source bindTable(Table table) {
    List<Column> columns =
        table.columns().stream()
            .map(column -> context.getFactory().createColumn(column.name(), column.type()))
            .toList();
    Scan scan = new Scan(table, columns, IntStream.range(0, columns.size()).boxed().toList());
    return Source.createRelation(
        table.schema(),
        table.name(),
        scan,
        table.columns().stream().map(TableColumn::name).toList(),
        columns);
  }

  private Source bindView(View view, int offset) {
    RelationName name = new RelationName(view.schema(), view.name());
    if (context.isViewOpen(view)) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION, "infinite recursion detected in view " + quote(name));
    }
    context.recordView(view);
    String text = view.definition();
    try {
      Supplier<BoundQuery> binder =
          () ->
              context.bindInView(
                  view,
                  () ->
                      new QueryBinder(context)
                          .bindQuery(
                              QueryParser.parseWholeQuery(
                                  text, Lexer.tokenize(text, 0, text.length()))));
      BoundQuery query =
          context.needsViewBarrier(view) ? context.bindWithFixedTypes(binder) : binder.get();
      PlanNode definition = query.projectOutputs(context);
      PlanNode plan =
          context.needsViewBarrier(view) ? ViewBarriers.addBarrier(definition) : definition;
      List<String> names = view.creation() == null ? query.names() : view.creation().columnNames();
      if (names.size() != query.names().size()) {
        throw new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "the columns of view " + quote(name) + " changed during its creation");
      }
      return Source.createRelation(view.schema(), view.name(), plan, names, plan.columns());
    } catch (SqlException error) {
      if (error instanceof UndefinedColumnException undefined) {
        undefined.addEnclosingView(name);
      }
      // A position within the definition means nothing in the client's text.
      throw error
          .withPosition(offset + 1)
          .withHint("The error is in the definition of view " + quote(name) + ".");
    }
  }
}
