package dev.shunter.sql.binder;

import dev.shunter.core.catalog.ColumnCollation;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.View;
import dev.shunter.core.catalog.View.Creation;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeDefinition;
import dev.shunter.sql.AnalysisContext;
import dev.shunter.sql.OutputSource;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.RelationUse;
import dev.shunter.sql.UndefinedColumnException;
import dev.shunter.sql.algebra.CommonTables;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanCopier;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.ViewBarriers;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.lexer.SqlLimit;
import dev.shunter.sql.parameter.ParameterTable;
import dev.shunter.sql.syntax.Term;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that all parts of the binder share while they bind one statement. */
public final class BindingContext {
  static final String SYSTEM_SCHEMA = "pg_catalog";

  /** What an expression is in PostgreSQL's form of the query. Only equal origins can match. */
  enum Origin {
    WRITTEN,
    /** No node, as the comparison in NULLIF. */
    GENERATED_PART,
    ANY_TEST,
    ALL_TEST,
    ROW_COMPARISON,
    ROW_NULL_TEST
  }

  private final AnalysisContext analysis;
  private final PlanFactory factory;
  private final boolean hasViewBarriers;
  private final Set<Table> tables = new LinkedHashSet<>();
  private final Set<Table> verifiedTables = new HashSet<>(0);
  private final Set<Table> starTables = new HashSet<>(0);
  private final List<RelationUse> uses = new ArrayList<>();
  private final Map<Column, Runnable> useRecorders = new HashMap<>();
  private final Deque<View> openViews = new ArrayDeque<>();
  private final Map<Object, Integer> offsets = new IdentityHashMap<>();
  private final Map<Term, String> outputNames = new IdentityHashMap<>();
  private final Set<View> views = new LinkedHashSet<>();
  private final Set<View> nestedViews = new LinkedHashSet<>();
  private final Map<Expression, List<NameResolver.NamedValue>> rowFields = new IdentityHashMap<>();
  private final Map<Integer, PlanNode> statementRelations = new LinkedHashMap<>();
  private final Map<Expression, Origin> origins = new IdentityHashMap<>();
  private final Map<Column, Expression> placeholderDefinitions = new HashMap<>();
  private final Map<Column, Expression> mergedValues = new HashMap<>();
  private final List<String> aliases = new ArrayList<>();
  private final Map<Column, List<String>> aliasesByPlaceholder = new HashMap<>();
  private final Map<Column, RelationName> relationsByColumn = new HashMap<>();
  private final Map<Column, TypeDefinition.RelationRow> functionRowsByColumn = new HashMap<>();
  private final Set<Integer> oneRowRelationIds = new HashSet<>();
  private final Set<Column> referencedColumns = new HashSet<>();
  private int queryBlockCount;
  private boolean hasSettingChange;
  private boolean hasCollations;

  private final Set<Column> unexpandedColumns = new HashSet<>(0);
  private boolean hasRowMarkers;
  private int widenedColumnUseCount;

  /** Null outside the views that get a barrier. */
  private @Nullable Boolean keepsFixedTypes;

  public BindingContext(AnalysisContext analysis, PlanFactory factory, boolean hasViewBarriers) {
    this.hasViewBarriers = hasViewBarriers;
    this.analysis = analysis;
    this.factory = factory;
  }

  /** Gives each joined relation a {@link RangeVariable#rowMarker}, which few queries need. */
  public void enableRowMarkers() {
    hasRowMarkers = true;
  }

  boolean hasRowMarkers() {
    return hasRowMarkers;
  }

  /** Keeps {@code columns} out of {@code *}, although a query can name them. */
  void excludeFromStar(List<Column> columns) {
    unexpandedColumns.addAll(columns);
  }

  boolean isInStar(Column column) {
    return !unexpandedColumns.contains(column);
  }

  public List<Table> getTables() {
    return List.copyOf(tables);
  }

  /** Returns the tables in which a new column could change the meaning of a name. */
  Set<Table> getVerifiedTables() {
    return verifiedTables;
  }

  /** Records that a {@code *} has expanded the current columns of {@code tables}. */
  void recordStarTables(Set<Table> tables) {
    tables.stream()
        .filter(table -> table.handle() instanceof Table.ColumnVerification)
        .forEach(starTables::add);
  }

  /** Makes the statement depend on the column order of all tables that a {@code *} has expanded. */
  void verifyStarTables() {
    verifiedTables.addAll(starTables);
  }

  /**
   * Records that the statement refers to the outputs of {@code plan} by position, so that it
   * depends on the order of all columns that a {@code *} in it has expanded.
   */
  void recordPositionalUse(PlanNode plan) {
    if (starTables.isEmpty()) {
      return;
    }
    Plans.visitAll(
        plan,
        node -> {
          if (node instanceof PlanNode.Reference) {
            verifyStarTables();
          } else if (node instanceof PlanNode.Scan scan && starTables.contains(scan.table())) {
            verifiedTables.add(scan.table());
          }
        });
  }

  /** Enables {@link Table.ColumnVerification} in the scans of {@link #getVerifiedTables}. */
  public PlanNode addColumnVerification(PlanNode node) {
    if (verifiedTables.isEmpty()) {
      return node;
    }
    return node instanceof PlanNode.Scan(var table, var columns, var indexes)
            && verifiedTables.contains(table)
        ? new PlanNode.Scan(table.withColumnVerification(true), columns, indexes)
        : Plans.mapChildren(node, this::addColumnVerification);
  }

  public List<RelationUse> getRelationUses() {
    return uses.stream().distinct().toList();
  }

  public List<View> getViews() {
    return List.copyOf(views);
  }

  public List<View> getNestedViews() {
    return List.copyOf(nestedViews);
  }

  AnalysisContext getAnalysis() {
    return analysis;
  }

  PlanFactory getFactory() {
    return factory;
  }

  ParameterTable getParameters() {
    return factory.getParameters();
  }

  /** Returns the schemas for unqualified names. A view does not depend on its reader's setting. */
  List<String> getSearchPath() {
    Creation creation = findViewCreation();
    boolean isInConfiguredView = isInView() && creation == null;
    List<String> path =
        new ArrayList<>(
            isInConfiguredView
                ? List.of(openViews.getFirst().schema())
                : creation != null ? creation.searchPath() : analysis.searchPath());
    if (!path.contains(SYSTEM_SCHEMA)) {
      path.addFirst(SYSTEM_SCHEMA);
    }
    if (!isInConfiguredView && !path.contains(View.TEMPORARY_SCHEMA)) {
      path.addFirst(View.TEMPORARY_SCHEMA);
    }
    return path;
  }

  /** Returns null unless the text being bound is the definition of a created view. */
  @Nullable Creation findViewCreation() {
    return isInView() ? openViews.getFirst().creation() : null;
  }

  /** Tests whether the text being bound is a view's definition, whose literals have no slots. */
  boolean isInView() {
    return !openViews.isEmpty();
  }

  /**
   * Tests whether {@code view}, which the text being bound names, gets a barrier. It needs none
   * inside a configured barrier, since that definition is trusted. Nor does a temporary view, which
   * only its owner reads.
   */
  boolean needsViewBarrier(View view) {
    return hasViewBarriers
        && view.isSecurityBarrier()
        && !view.schema().equals(View.TEMPORARY_SCHEMA)
        && openViews.stream()
            .takeWhile(enclosing -> enclosing.creation() == null)
            .noneMatch(View::isSecurityBarrier);
  }

  /** Tests whether the statement reads a column that has widened since a view's creation. */
  public boolean hasWidenedColumn() {
    return widenedColumnUseCount > 0;
  }

  void recordWidenedColumn() {
    widenedColumnUseCount++;
  }

  /** Tests whether the text being bound gets {@link FixedColumnTypes}. */
  boolean keepsFixedTypes() {
    return Boolean.TRUE.equals(keepsFixedTypes);
  }

  /** Binds a view that needs a barrier, with {@link FixedColumnTypes} if it hides rows. */
  BoundQuery bindWithFixedTypes(Supplier<BoundQuery> binder) {
    if (keepsFixedTypes != null) {
      return binder.get();
    }
    int initialUseCount = widenedColumnUseCount;
    keepsFixedTypes = true;
    BoundQuery query = binder.get();
    if (widenedColumnUseCount > initialUseCount && !ViewBarriers.hidesRows(query.input())) {
      keepsFixedTypes = false;
      query = binder.get();
    }
    keepsFixedTypes = null;
    return query;
  }

  View getInnermostView() {
    return openViews.getFirst();
  }

  boolean isViewOpen(View view) {
    return openViews.contains(view);
  }

  <T> T bindInView(View view, Supplier<T> binder) {
    openViews.push(view);
    T result = binder.get();
    openViews.pop();
    return result;
  }

  void recordTable(Table table) {
    tables.add(table);
    hasCollations |=
        table.handle() instanceof Table.Collated collated
            && !collated.collationsByColumn().isEmpty();
  }

  void recordCollation() {
    hasCollations = true;
  }

  /**
   * Tests whether the part of the statement that is already bound has COLLATE or a collated column.
   */
  boolean hasCollations() {
    return hasCollations;
  }

  /** Returns the columns of the fields that the statement has referred to so far. */
  Set<Column> getReferencedColumns() {
    return referencedColumns;
  }

  void recordView(View view) {
    views.add(view);
    if (isInView()) {
      nestedViews.add(view);
    }
  }

  /** Remembers the name of the only output column of a subquery. */
  void recordOutputName(Term.Subquery subquery, String name) {
    outputNames.put(subquery, name);
  }

  @Nullable String findOutputName(Term.Subquery subquery) {
    return outputNames.get(subquery);
  }

  /** Records that the text being bound names {@code relation}, which has {@code fields}. */
  void recordRelationUse(RelationName relation, List<Field> fields) {
    Creation creation = findViewCreation();
    if (!isInView() || creation != null) {
      Set<String> columnNames = new LinkedHashSet<>();
      uses.add(new RelationUse(creation == null ? null : creation.owner(), relation, columnNames));
      fields.forEach(
          field -> useRecorders.put(field.column(), () -> columnNames.add(field.name())));
    }
  }

  /** Records the table or view whose row consists of {@code fields}. */
  void recordRowType(RelationName relation, List<Field> fields) {
    fields.forEach(field -> relationsByColumn.put(field.column(), relation));
  }

  /** Records that {@code firstColumn} starts the expansion of a function's result of that type. */
  void recordFunctionRow(Column firstColumn, TypeDefinition.RelationRow row) {
    functionRowsByColumn.put(firstColumn, row);
  }

  /** Returns the table or view that outputs {@code column}, or null for a derived column. */
  @Nullable RelationName findRelation(Column column) {
    return relationsByColumn.get(column);
  }

  /**
   * Drivers query the catalogs for each table that a result names, so only a created table, which
   * they can update, is named.
   */
  public OutputSource describeOutput(Expression output, ColumnCollation collation) {
    if (output instanceof Expression.ColumnReference(var column)
        && findRelation(column) instanceof RelationName name) {
      for (Table table : tables) {
        if (table.handle() instanceof Table.Created
            && name.equals(new RelationName(table.schema(), table.name()))) {
          List<String> names = table.columns().stream().map(TableColumn::name).toList();
          return new OutputSource(collation, name, names.indexOf(column.name()) + 1);
        }
      }
    }
    return new OutputSource(collation, null, 0);
  }

  /** Returns the type of a row of {@code variable}, whose fields have the type {@code record}. */
  Type getRowType(RangeVariable variable, Type record) {
    if (!variable.rowTypeNames().isEmpty()
        && functionRowsByColumn.get(variable.fields().getFirst().column())
            instanceof TypeDefinition.RelationRow row) {
      return record.withRelation(row);
    }
    boolean isCatalogRelation = variable.schema() != null || !variable.rowTypeNames().isEmpty();
    return isCatalogRelation
            && !variable.fields().isEmpty()
            && relationsByColumn.get(variable.fields().getFirst().column())
                instanceof RelationName relation
        ? record.withRelation(getRelationRow(relation))
        : record;
  }

  /** The catalogs need not list the relations of a view's definition for its reader. */
  private TypeDefinition.RelationRow getRelationRow(RelationName relation) {
    return isInView()
        ? new TypeDefinition.RelationRow(relation.schema(), relation.name())
        : analysis.catalog().getRowType(relation.schema(), relation.name());
  }

  /** Creates a column whose use fails, so that its absence cannot change the meaning of a view. */
  Column createDroppedColumn(String name, List<Table> candidateTables) {
    Column column = factory.createColumn(name, Type.TEXT);
    useRecorders.put(
        column,
        () -> {
          throw new UndefinedColumnException(
              "column " + SqlErrors.quote(name) + " no longer exists", name, candidateTables);
        });
    return column;
  }

  /** Returns a reference to {@code field}, and records its use for the check of column grants. */
  Expression createReference(Field field) {
    useRecorders.getOrDefault(field.column(), () -> {}).run();
    recordTypeSources(field);
    referencedColumns.add(field.column());
    return new Expression.ColumnReference(field.column());
  }

  /** Records them only for a field that is used, since it can share its column with an input. */
  void recordTypeSources(Field field) {
    if (!field.typeSources().isEmpty()) {
      factory.getTypeDependencies().addSources(field.column(), field.typeSources());
    }
  }

  /** Remembers the fields of this instance of a whole-row value, under their aliases. */
  void recordRowFields(Expression row, List<NameResolver.NamedValue> fields) {
    rowFields.put(row, fields);
  }

  @Nullable List<NameResolver.NamedValue> findRowFields(Expression row) {
    return rowFields.get(row);
  }

  /** Returns a reference with the columns of {@code plan}, which the statement evaluates once. */
  PlanNode addStatementRelation(PlanNode plan) {
    int relationId = factory.createRelationId();
    statementRelations.put(relationId, PlanCopier.copyPlan(plan, factory));
    return Nodes.createReference(relationId, plan.columns());
  }

  /** Returns {@code body} below those of the statement's relations that it reads. */
  public PlanNode defineStatementRelations(PlanNode body) {
    PlanNode plan = body;
    for (Map.Entry<Integer, PlanNode> relation : statementRelations.entrySet()) {
      if (CommonTables.containsReference(body, relation.getKey()::equals)) {
        plan = new PlanNode.With(relation.getKey(), relation.getValue(), plan);
      }
    }
    return plan;
  }

  /** Records that this instance of an expression is a {@link Origin#GENERATED_PART}. */
  Expression markGenerated(Expression expression) {
    return recordOrigin(expression, Origin.GENERATED_PART);
  }

  /** Records the construct of which this instance of an expression is the expansion. */
  Expression recordOrigin(Expression expression, Origin origin) {
    origins.put(expression, origin);
    return expression;
  }

  Origin getOrigin(Expression expression) {
    return origins.getOrDefault(expression, Origin.WRITTEN);
  }

  void recordOneRowRelation(int relationId) {
    oneRowRelationIds.add(relationId);
  }

  boolean isOneRowRelation(int relationId) {
    return oneRowRelationIds.contains(relationId);
  }

  void recordSettingChange() {
    hasSettingChange = true;
  }

  /** Tests whether the part of the statement that is already bound calls {@code set_config}. */
  boolean hasSettingChange() {
    return hasSettingChange;
  }

  void recordAlias(String alias) {
    aliases.add(alias);
  }

  /**
   * Binds a subquery, and remembers the aliases in it for its placeholder. For PostgreSQL,
   * subqueries with different aliases are different expressions.
   */
  Expression bindWithAliases(Supplier<Expression> binder) {
    int startIndex = aliases.size();
    Expression result = binder.get();
    List<String> written = List.copyOf(aliases.subList(startIndex, aliases.size()));
    Expressions.collectColumns(result).forEach(column -> aliasesByPlaceholder.put(column, written));
    return result;
  }

  List<String> getAliases(Column placeholder) {
    return aliasesByPlaceholder.getOrDefault(placeholder, List.of());
  }

  /** Caches the form in which {@link ExpressionMatcher} compares {@code placeholder}. */
  void recordPlaceholderDefinition(Column placeholder, Expression definition) {
    placeholderDefinitions.put(placeholder, definition);
  }

  @Nullable Expression findPlaceholderDefinition(Column placeholder) {
    return placeholderDefinitions.get(placeholder);
  }

  /** Remembers how a join computes a column of its USING clause from the columns of its inputs. */
  void recordMergedValue(Column column, Expression value) {
    mergedValues.put(column, value);
  }

  @Nullable Expression findMergedValue(Column column) {
    return mergedValues.get(column);
  }

  void countQueryBlock() {
    SqlLimit.QUERY_BLOCKS.checkCount(++queryBlockCount);
  }

  /** Remembers where this instance of an expression was written, for later errors. */
  Expression recordOffset(Expression expression, int offset) {
    offsets.put(expression, offset);
    return expression;
  }

  /** Returns the recorded offset of this instance of an expression, or -1. */
  int getOffset(Expression expression) {
    return offsets.getOrDefault(expression, -1);
  }

  boolean isInTemporaryView() {
    return isInView() && openViews.getFirst().schema().equals(View.TEMPORARY_SCHEMA);
  }
}
