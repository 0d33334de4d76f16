package dev.shunter.sql;

import dev.shunter.core.catalog.CatalogDependencies;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.sql.algebra.PlanSizes;
import dev.shunter.sql.parameter.ParameterProgram;
import dev.shunter.sql.rewrite.BarrierVerdicts;
import dev.shunter.sql.rewrite.LimitPushdown;
import dev.shunter.sql.rewrite.PlanForms;
import dev.shunter.sql.rewrite.ScanSharing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The logical plan that all texts of one shape share. Immutable, cached and compared by identity.
 * The same text and context give the same column ids and parameter indexes on every node.
 */
public final class QueryTemplate {
  private static final int FIXED_BYTE_COUNT = 1024;
  private static final int PARAMETER_BYTE_COUNT = 96;
  private static final Pattern NATURAL_KEYWORD = Pattern.compile("(?i)\\bnatural\\b");

  /** What a template has in common with its variant that has a row limit. */
  public record Description(
      String normalizedText,
      List<String> outputNames,
      List<OutputSource> outputSources,
      ParameterProgram parameters,
      int columnCount,
      List<Table> tables,
      List<RelationUse> relationUses,
      List<View> views,
      List<View> nestedViews,
      Map<Table, Set<Integer>> dividedColumnIndexes,
      int relationHash,
      BarrierVerdicts barrierVerdicts,
      CatalogDependencies catalogDependencies,
      @Nullable TableWrite write) {}

  private final Description description;
  private final PlanForms forms;
  private final long fingerprint;
  private final int parameterCount;
  private final List<Type> outputTypes;
  private final long byteCount;
  private final boolean hasNaturalJoin;
  private final List<NativeQuery> nativeQueries;
  private @Nullable QueryTemplate limitedVariant;

  public QueryTemplate(
      Description description, PlanForms forms, long fingerprint, int parameterCount) {
    this.description = description;
    this.forms = forms;
    this.fingerprint = fingerprint;
    this.parameterCount = parameterCount;
    outputTypes = forms.getDefaultPlan().columns().stream().map(Column::type).toList();
    hasNaturalJoin = NATURAL_KEYWORD.matcher(description.normalizedText()).find();
    List<NativeQuery> queries = new ArrayList<>(0);
    Plans.visitAll(
        forms.getDefaultPlan(),
        node -> {
          if (NativeQuery.findQuery(node) instanceof NativeQuery query) {
            queries.add(query);
          }
        });
    nativeQueries = List.copyOf(queries);
    byteCount =
        FIXED_BYTE_COUNT
            + queries.stream().mapToLong(query -> 2L * query.text().length()).sum()
            + 2L * description.normalizedText().length()
            + (long) PARAMETER_BYTE_COUNT * parameterCount
            + PlanSizes.estimateByteCount(List.copyOf(forms.plans().values()));
  }

  /** Returns the normalized plan, whose columns are the output columns in order. */
  public PlanNode getPlan() {
    return forms.getDefaultPlan();
  }

  public PlanForms getForms() {
    return forms;
  }

  /** Returns the text without comments and with a placeholder for every literal. */
  public String getNormalizedText() {
    return description.normalizedText();
  }

  /** Returns a hash that identifies this template on every node and across restarts. */
  public long getFingerprint() {
    return fingerprint;
  }

  /** Returns a hash of the definitions of the query's tables and views. */
  public int getRelationHash() {
    return description.relationHash();
  }

  public CatalogDependencies getCatalogDependencies() {
    return description.catalogDependencies();
  }

  /** Over-approximates whether the text has a natural join. Those of views have fixed columns. */
  public boolean hasNaturalJoin() {
    return hasNaturalJoin;
  }

  public List<String> getOutputNames() {
    return description.outputNames();
  }

  public List<OutputSource> getOutputSources() {
    return description.outputSources();
  }

  public List<Type> getOutputTypes() {
    return outputTypes;
  }

  /** Returns the declared or inferred type of each {@code $n}, which is parameter n - 1. */
  public List<Type> getClientParameterTypes() {
    return description.parameters().getClientTypes();
  }

  /** Returns the number of all parameters; indexes from here on are free for the planner. */
  public int getParameterCount() {
    return parameterCount;
  }

  /** Returns a column id above those of the plan; ids from here on are free for the planner. */
  public int getColumnCount() {
    return description.columnCount();
  }

  /** Returns the tables that the query reads, also through views. */
  public List<Table> getTables() {
    return description.tables();
  }

  /** Returns the calls of {@code native_query}, whose tables {@link #getTables} omits. */
  public List<NativeQuery> getNativeQueries() {
    return nativeQueries;
  }

  /** Returns null unless the statement is INSERT, UPDATE or DELETE. */
  public @Nullable TableWrite findWrite() {
    return description.write();
  }

  /** Tests whether the query reads a table that was created in Shunter. */
  public boolean readsCreatedTable() {
    for (Table table : description.tables()) {
      if (table.handle() instanceof Table.Created) {
        return true;
      }
    }
    return false;
  }

  public List<RelationUse> getRelationUses() {
    return description.relationUses();
  }

  /** Returns all views that the query reads, directly or through others. */
  public List<View> getViews() {
    return description.views();
  }

  /** Returns the views that the query reads through other views. */
  public List<View> getNestedViews() {
    return description.nestedViews();
  }

  /** Returns the inferred columns that decide whether a {@code /} is an integer division. */
  public Map<Table, Set<Integer>> getDividedColumnIndexes() {
    return description.dividedColumnIndexes();
  }

  /** Estimates the heap that the template retains. */
  public long estimateByteCount() {
    return byteCount;
  }

  ParameterProgram getParameters() {
    return description.parameters();
  }

  public BarrierVerdicts getBarrierVerdicts() {
    return description.barrierVerdicts();
  }

  /** Returns the template that reads each table of {@code backend} once, or null if this does. */
  @Nullable QueryTemplate createSharedScanVariant(String backend) {
    ScanSharing sharing = new ScanSharing(backend, description.columnCount());
    PlanNode shared = sharing.shareScans(getPlan());
    if (shared.equals(getPlan())) {
      return null;
    }
    Description extended =
        new Description(
            description.normalizedText(),
            description.outputNames(),
            description.outputSources(),
            description.parameters(),
            sharing.getColumnCount(),
            description.tables(),
            description.relationUses(),
            description.views(),
            description.nestedViews(),
            description.dividedColumnIndexes(),
            getRelationHash(),
            getBarrierVerdicts(),
            getCatalogDependencies(),
            findWrite());
    return new QueryTemplate(
        extended,
        PlanForms.createFrom(shared),
        Long.rotateLeft(fingerprint, 1) ^ backend.hashCode(),
        parameterCount);
  }

  /** Returns the template whose additional last parameter limits the number of rows. */
  synchronized QueryTemplate getLimitedVariant() {
    if (limitedVariant == null) {
      Parameter count = new Parameter(parameterCount, Type.BIGINT);
      limitedVariant =
          new QueryTemplate(
              description,
              forms.mapPlans(plan -> LimitPushdown.limitRows(plan, count)),
              ~fingerprint,
              parameterCount + 1);
    }
    return limitedVariant;
  }
}
