package dev.shunter.connector.clickhouse.http;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;
import static dev.shunter.connector.clickhouse.format.Quoting.quoteTexts;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The settings that statements override, given a user's profile. A setting also applies inside
 * views and row policies, so the generated SQL is exact under ClickHouse's defaults, and a scan
 * restores each setting that changes the meaning of its relation.
 */
public final class ServerSettings {

  /** Lets a join skip granules by the other input's keys (journal/clickhouse-statements.md). */
  static final String JOIN_PRUNING = "enable_join_runtime_filters_index_analysis";

  /** Even the profile needs these to be read. Any user may assign a setting its current value. */
  static final String BASE_PARAMETERS =
      "&use_query_cache=0&limit=0&offset=0&result_overflow_mode=throw";

  static final String PROFILE_QUERY =
      "SELECT name, value, toString(readonly), ifNull(min, ''), ifNull(max, '') FROM system.settings";

  private static final String SHARED_SNAPSHOT = "enable_shared_storage_snapshot_in_query";
  private static final String JOIN_ALGORITHM = "join_algorithm";
  private static final String IGNORED_INDEXES = "ignore_data_skipping_indices";
  public static final String TABLE_FILTERS = "additional_table_filters";

  /** This rewrite drops the rows of {@code sum(if(c, NULL, x))} on which c is NULL. */
  private static final String CONDITIONAL_AGGREGATE_REWRITE =
      "optimize_rewrite_aggregate_function_with_if";

  /**
   * Set where the user may. {@code final} covers a table whose engine has changed since the
   * discovery.
   */
  private static final Map<String, String> OPTIONAL =
      parseSettings(
          "readonly=2 final=1 max_query_size=16777216 %s=1 %s=1 %s=0"
              .formatted(JOIN_PRUNING, SHARED_SNAPSHOT, CONDITIONAL_AGGREGATE_REWRITE));

  /** Without these, any result could be stale or silently shortened. */
  private static final Map<String, String> MANDATORY =
      parseSettings(
          """
      skip_unavailable_shards=0 apply_deleted_mask=1 apply_patch_parts=1
      partial_result_on_first_cancel=0 output_format_native_encode_types_in_binary_format=0
      timeout_overflow_mode=throw timeout_overflow_mode_leaf=throw read_overflow_mode=throw
      read_overflow_mode_leaf=throw group_by_overflow_mode=throw
      sort_overflow_mode=throw set_overflow_mode=throw join_overflow_mode=throw
      distinct_overflow_mode=throw transfer_overflow_mode=throw
      """);

  /** The values without which ClickHouse evaluates pushed operators approximately or wrongly. */
  private static final Map<String, String> EXACT_EVALUATION =
      parseSettings(
          """
      optimize_trivial_approximate_count_query=0 distributed_group_by_no_merge=0
      optimize_move_to_prewhere_if_final=0 optimize_aggregation_in_order=0
      defer_partition_pruning_after_final=1 apply_prewhere_after_final=0
      """);

  private static final Map<String, String> ANALYZER = parseSettings("enable_analyzer=1");

  /** Skipping indexes lose rows: they can be stale, and their conditions are inexact. */
  private static final Map<String, String> NO_SKIPPING_INDEXES =
      parseSettings(
          "use_skip_indexes=0 use_skip_indexes_for_top_k=0 query_plan_direct_read_from_text_index=0");

  /**
   * A text search takes its tokenizer and preprocessor from an index only if indexes are used, and
   * below a Merge table only if they are read directly.
   */
  private static final Map<String, String> NO_TEXT_INDEXES =
      parseSettings("use_skip_indexes=0 query_plan_direct_read_from_text_index=0");

  /** Takes effect in a view whose own SETTINGS clause enables {@code skip_unavailable_shards}. */
  private static final Map<String, String> NO_SKIPPED_SHARDS =
      Map.of("max_skip_unavailable_shards_ratio", "0.000001");

  /** Projections can be stale. Not for token queries, which need the implicit projection. */
  private static final Map<String, String> NO_PROJECTIONS =
      parseSettings("optimize_use_projections=0 optimize_use_projection_filtering=0");

  /** The statistics of a part can be stale, and omit NaN. */
  private static final Map<String, String> NO_STATISTICS =
      parseSettings("use_statistics_for_part_pruning=0");

  private static final Map<String, String> NO_CONDITION_CACHE =
      parseSettings("use_query_condition_cache=0");

  /** Sends the statements of a session to all shards, and to the same replica of each. */
  private static final Map<String, String> SHARD_ROUTING =
      parseSettings("load_balancing=in_order use_hedged_requests=0 optimize_skip_unused_shards=0");

  /** Skips the replicas with a known lag. A delay has whole seconds, and 0 means no limit. */
  private static final Map<String, String> NO_STALE_REPLICAS =
      parseSettings(
          "max_replica_delay_for_distributed_queries=1 fallback_to_stale_replicas_for_distributed_queries=0");

  /** The defaults that define the text of {@code toJSONString}. Scans restore the profile's. */
  private static final Map<String, String> JSON_OUTPUT =
      parseSettings(
          """
      output_format_json_quote_64bit_integers=0 output_format_json_quote_64bit_floats=0
      output_format_json_quote_decimals=0 output_format_json_quote_denormals=0
      output_format_json_escape_forward_slashes=1 output_format_json_named_tuples_as_objects=1
      output_format_json_skip_null_value_in_named_tuples=0 output_format_json_map_as_array_of_tuples=0
      output_format_decimal_trailing_zeros=0 date_time_output_format=simple
      """);

  /** These must also override the settings of a table, of a shard and of a view's definer. */
  private static final List<Map<String, String>> OVERRIDES =
      List.of(
          MANDATORY,
          NO_SKIPPED_SHARDS,
          EXACT_EVALUATION,
          NO_SKIPPING_INDEXES,
          NO_STATISTICS,
          NO_CONDITION_CACHE,
          SHARD_ROUTING);

  /** The defaults that define the generated SQL. Scans restore the profile's values. */
  static final Map<String, String> SEMANTICS =
      parseSettings(
          """
      prefer_column_name_to_alias=0 date_time_overflow_behavior=ignore join_default_strictness=ALL
      transform_null_in=0 empty_result_for_aggregation_by_empty_set=0 aggregate_functions_null_for_empty=0
      empty_result_for_aggregation_by_constant_keys_on_empty_set=1 count_distinct_implementation=uniqExact
      least_greatest_legacy_null_behavior=0 decimal_check_overflow=1
      enable_global_with_statement=1 enable_named_columns_in_function_tuple=0
      """);

  /** What a shard needs to evaluate conditions and aggregates exactly. */
  private static final List<Map<String, String>> EXACT_SCANS =
      List.of(
          NO_SKIPPING_INDEXES,
          NO_PROJECTIONS,
          NO_STATISTICS,
          NO_CONDITION_CACHE,
          EXACT_EVALUATION,
          SEMANTICS);

  /** Another replica would read parts that an index hint excludes, as would a projection. */
  private static final Map<String, String> EXACT_HINTS =
      parseSettings("enable_parallel_replicas=0");

  /** For a small scan, these cost more than they save (journal/clickhouse-statements.md). */
  private static final Map<String, String> SMALL_SCAN =
      parseSettings("use_statistics=0 query_plan_remove_unused_columns=0");

  /** For a server whose profile was not read yet. */
  static final ServerSettings UNKNOWN = new ServerSettings(Map.of(), false);

  /** A row of {@code system.settings}; an absent bound is empty. */
  record Setting(String value, boolean isChangeable, String minimum, String maximum) {}

  private final Map<String, Setting> profile;
  private final Map<String, String> replicaSettings;
  private final String parameters;
  private final String overrideClause;
  private final List<String> restoredNames;
  private final boolean allowsPushdown;
  private final boolean allowsPartCopies;

  /** Throws if {@code profile} can give incomplete results. */
  ServerSettings(Map<String, Setting> profile, boolean allowsStaleReads) {
    this.profile = profile;
    replicaSettings = allowsStaleReads ? Map.of() : NO_STALE_REPLICAS;
    List<Map<String, String>> overrides =
        Stream.concat(OVERRIDES.stream(), Stream.of(replicaSettings)).toList();
    for (String name : listDeviations(MANDATORY)) {
      if (!isChangeable(name)) {
        throw new SqlException(
            SqlState.FDW_ERROR,
            "results could be stale or incomplete, because the ClickHouse user's profile forbids %s = %s"
                .formatted(name, MANDATORY.get(name)));
      }
    }
    // A server that lacks one of these settings has the behavior that preceded it.
    boolean hasSemantics = profile.isEmpty() || profile.keySet().containsAll(SEMANTICS.keySet());
    allowsPushdown =
        hasSemantics && canApply(ANALYZER) && canApply(EXACT_EVALUATION) && canApply(SEMANTICS);
    // Values equal to the profile's are sent too, since the profile can change at any time.
    parameters =
        BASE_PARAMETERS
            + Stream.concat(overrides.stream(), Stream.of(ANALYZER, SEMANTICS, JSON_OUTPUT))
                .flatMap(this::streamAllowedSettings)
                .map(setting -> "&" + setting.getKey() + "=" + setting.getValue())
                .collect(joining())
            + formatParameters(OPTIONAL);
    StringJoiner clause = new StringJoiner(", ", " SETTINGS ", "").setEmptyValue("");
    overrides.stream()
        .flatMap(this::streamAllowedSettings)
        .forEach(setting -> clause.add(setting.getKey() + " = " + quoteText(setting.getValue())));
    overrideClause = clause.toString();
    restoredNames =
        Stream.of(SEMANTICS, JSON_OUTPUT).flatMap(group -> listDeviations(group).stream()).toList();
    allowsPartCopies =
        allowsPushdown && canDisableIndexes() && allowsTableFilters() && !appliesPendingMutations();
  }

  /** Tests whether the server refuses every write of a statement. */
  public boolean isReadOnly() {
    return profile.get("readonly") instanceof Setting setting
        && !getNearestValue(setting, "1").equals("0");
  }

  public boolean appliesPendingMutations() {
    return profile.get("apply_mutations_on_fly") instanceof Setting setting
        && !setting.value.equals("0");
  }

  static Map<String, Setting> parseProfile(List<Row> rows) {
    Map<String, Setting> profile = new HashMap<>();
    for (Row row : rows) {
      profile.put(
          row.getString(0),
          new Setting(
              row.getString(1), row.getString(2).equals("0"), row.getString(3), row.getString(4)));
    }
    return profile;
  }

  /** Returns the {@code max_query_size} of statements, in bytes. */
  public long getMaximumQuerySize() {
    String name = "max_query_size";
    String requestedSize = requireNonNull(OPTIONAL.get(name));
    long size =
        Long.parseLong(
            profile.get(name) instanceof Setting setting
                ? getNearestValue(setting, requestedSize)
                : requestedSize);
    return size == 0 ? Long.MAX_VALUE : size;
  }

  /** Tests whether anything but a bare scan is evaluated exactly. */
  public boolean allowsPushdown() {
    return allowsPushdown;
  }

  /** Tests whether statements use neither skipping indexes nor projections. */
  public boolean canDisableIndexes() {
    return canApply(NO_SKIPPING_INDEXES) && canApply(NO_PROJECTIONS);
  }

  /** Tests whether statements skip no part by its column statistics. */
  public boolean canDisableStatistics() {
    return canApply(NO_STATISTICS);
  }

  /** Tests whether statements skip no granule by the results of earlier conditions. */
  public boolean canDisableConditionCache() {
    return canApply(NO_CONDITION_CACHE);
  }

  /**
   * Tests whether a condition may prune a partition whose rows FINAL needs, as in servers before
   * 26.3. The setting that shows otherwise exists since 26.5.
   */
  public boolean mayPrunePartitionsBeforeFinal() {
    return !profile.containsKey("defer_partition_pruning_after_final");
  }

  /** Tests whether a statement may disable single indexes, without replacing the profile's list. */
  public boolean canIgnoreIndexes() {
    return profile.get(IGNORED_INDEXES) instanceof Setting setting
        && setting.isChangeable
        && setting.value.isEmpty();
  }

  /** Tests whether a scan without FINAL gets it if its table has an engine that needs it. */
  public boolean canForceFinal() {
    return canApply(Map.of("final", "1"));
  }

  /** Returns the settings that keep statements from stale replicas; none if those are allowed. */
  public Map<String, String> getReplicaSettings() {
    return replicaSettings;
  }

  /**
   * Returns the settings under which a stored query skips no matching row.
   *
   * @param hasIndexes whether it may read a table with a skipping index or a projection
   * @param hasCondition whether it may filter a table
   * @param hasTextSearch whether its rows may depend on the tokenizer of a text index
   */
  public static Map<String, String> selectPruningSettings(
      boolean hasIndexes, boolean hasCondition, boolean hasTextSearch) {
    Map<String, String> settings = new LinkedHashMap<>();
    if (hasIndexes) {
      settings.putAll(NO_SKIPPING_INDEXES);
      settings.putAll(NO_PROJECTIONS);
    }
    if (hasCondition) {
      settings.putAll(NO_STATISTICS);
      settings.putAll(NO_CONDITION_CACHE);
    }
    if (hasTextSearch) {
      settings.keySet().removeAll(NO_TEXT_INDEXES.keySet());
    }
    return settings;
  }

  /** Lists, as "name = value", those {@code settings} that the profile fixes at another value. */
  public List<String> listForbiddenAssignments(Map<String, String> settings) {
    return listDeviations(settings).stream()
        .filter(name -> !isChangeable(name))
        .map(name -> name + " = " + settings.get(name))
        .toList();
  }

  /** Lists, as "name = value", what the profile needs so that no query uses a skipping index. */
  public List<String> listIndexDisablingAssignments() {
    return listDeviations(NO_TEXT_INDEXES).stream()
        .map(name -> name + " = " + NO_TEXT_INDEXES.get(name))
        .toList();
  }

  /** Tests whether consecutive statements reach the same replica of a shard, until it fails. */
  public boolean isReplicaChoiceStable() {
    return profile.get("load_balancing") instanceof Setting setting
        && (setting.isChangeable || setting.value.matches("in_order|first_or_random"));
  }

  /** Tests whether a statement fails instead of skipping a shard, whatever a view's settings. */
  public boolean canForbidSkippedShards() {
    return NO_SKIPPED_SHARDS.keySet().stream().allMatch(this::isChangeable);
  }

  /** Tests whether a statement can refuse to replace a running one with its query id. */
  boolean canKeepRunningQuery() {
    return canApply(Map.of("replace_running_query", "0"));
  }

  /**
   * Formats the end of a SETTINGS clause under which a slow shard answers a probe with an error
   * before it counts as frozen; empty if that is forbidden.
   */
  public String formatProbeTimeout() {
    return isChangeable("max_execution_time_leaf") ? ", max_execution_time_leaf = 1" : "";
  }

  /** Tests whether a statement may assign {@code join_algorithm}. */
  public boolean canChooseJoinAlgorithm() {
    return isChangeable(JOIN_ALGORITHM);
  }

  /** Tests whether the profile allows the only algorithm that joins on a constant. */
  public boolean hasHashJoin() {
    return profile.get(JOIN_ALGORITHM) instanceof Setting setting
        && setting.value.matches(".*\\b(hash|default)\\b.*");
  }

  /** Lists the settings of {@code toJSONString} that the profile fixes at another value. */
  public List<String> listFixedJsonSettings() {
    return listDeviations(JSON_OUTPUT).stream().filter(name -> !isChangeable(name)).toList();
  }

  /**
   * Returns the clause that ends a statement, after any SETTINGS clause of its own, which takes
   * precedence. ClickHouse drops a URL parameter that equals the profile's value, but forwards such
   * an assignment to tables, shards and views.
   */
  public String getOverrideClause() {
    return overrideClause;
  }

  /** Formats a query of the names of the settings that a shard keeps despite a statement. */
  public static String formatIgnoredSettingsQuery() {
    return "SELECT name FROM system.settings WHERE %s OR (readonly AND (name = '%s' OR %s))"
        .formatted(
            formatDeviationTest(List.of(MANDATORY)),
            TABLE_FILTERS,
            formatDeviationTest(EXACT_SCANS));
  }

  /** Tests whether a SETTINGS clause in {@code query} enables an inexact way to skip rows. */
  public static boolean overridesExactScans(String query) {
    return Stream.of(NO_SKIPPING_INDEXES, NO_PROJECTIONS, NO_STATISTICS, NO_CONDITION_CACHE)
        .flatMap(group -> group.keySet().stream())
        .anyMatch(
            name -> Pattern.compile("\\b" + name + " = (?!'?(0|false)\\b)").matcher(query).find());
  }

  private static String formatDeviationTest(List<Map<String, String>> groups) {
    List<Map.Entry<String, String>> settings =
        groups.stream().flatMap(group -> group.entrySet().stream()).toList();
    return "value <> transform(name, [%s], [%s], value)"
        .formatted(
            quoteTexts(settings.stream().map(Map.Entry::getKey)),
            quoteTexts(settings.stream().map(Map.Entry::getValue)));
  }

  /**
   * Tests whether a result can be stale or incomplete if a shard ignores the setting {@code name}.
   */
  public static boolean isMandatory(String name) {
    return MANDATORY.containsKey(name);
  }

  /** Returns the allowed assignments that keep a statement from reading projections. */
  public List<String> listProjectionSettings() {
    return streamAllowedSettings(NO_PROJECTIONS)
        .map(setting -> setting.getKey() + " = " + setting.getValue())
        .toList();
  }

  /** Tests whether all scans of one table in a statement see the same parts. */
  public boolean isStorageSnapshotShared() {
    return profile.get(SHARED_SNAPSHOT) instanceof Setting setting
        && (setting.isChangeable || setting.value.equals("1"));
  }

  /**
   * Tests whether a statement may filter the tables inside views, without replacing the profile's
   * filters.
   */
  public boolean allowsTableFilters() {
    return profile.get(TABLE_FILTERS) instanceof Setting setting
        && setting.isChangeable
        && !hasTableFilters();
  }

  /** Tests whether the profile has table filters of its own. */
  public boolean hasTableFilters() {
    return profile.get(TABLE_FILTERS) instanceof Setting setting && !setting.value.equals("{}");
  }

  /** Tests whether the arguments of aggregates must be hidden from a faulty rewrite. */
  public boolean rewritesConditionalAggregates() {
    return !canApply(Map.of(CONDITIONAL_AGGREGATE_REWRITE, "0"));
  }

  /**
   * Returns the assignments under which an index hint on parts filters rows, or null if they are
   * forbidden.
   */
  public @Nullable List<String> findExactHintSettings() {
    return allowsPushdown && canApply(NO_PROJECTIONS) && canApply(EXACT_HINTS)
        ? listAssignments(EXACT_HINTS)
        : null;
  }

  /** Returns the assignments for a statement that reads few rows of one table. */
  public List<String> listSmallScanSettings() {
    return listAssignments(SMALL_SCAN);
  }

  /** Returns a clause that applies {@code settings}; empty if they are in effect or forbidden. */
  public String formatSettingsClause(Map<String, String> settings) {
    List<String> assignments = canApply(settings) ? listAssignments(settings) : List.of();
    return assignments.isEmpty() ? "" : " SETTINGS " + String.join(", ", assignments);
  }

  /** Tests whether a statement can read single parts, whose rows depend only on their files. */
  public boolean allowsPartCopies() {
    return allowsPartCopies;
  }

  private List<String> listAssignments(Map<String, String> settings) {
    return listDeviations(settings).stream()
        .filter(this::isChangeable)
        .map(name -> name + " = " + settings.get(name))
        .toList();
  }

  /**
   * Returns the assignments that give the scan of a table or a view the profile's semantics; empty
   * if it has them.
   *
   * @param ignoredIndexNames the skipping indexes that the scan must not use
   */
  public String formatRestoredSettings(
      boolean isView, boolean needsTextIndexes, List<String> ignoredIndexNames) {
    return Stream.of(
            listProfileAssignments(restoredNames),
            listProfileAssignments(listDeviations(isView ? Map.of("final", "1") : Map.of())),
            needsTextIndexes ? listTextIndexSettings() : List.<String>of(),
            ignoredIndexNames.isEmpty() || !canIgnoreIndexes()
                ? List.<String>of()
                : List.of(
                    IGNORED_INDEXES + " = " + quoteText(quoteTexts(ignoredIndexNames.stream()))))
        .flatMap(List::stream)
        .collect(joining(", "));
  }

  /** Returns the assignments that give text searches the profile's semantics. */
  public List<String> listTextIndexSettings() {
    return listProfileAssignments(listDeviations(NO_TEXT_INDEXES));
  }

  private List<String> listProfileAssignments(List<String> names) {
    return names.stream()
        .filter(this::isChangeable)
        .map(name -> name + " = " + quoteText(requireNonNull(profile.get(name)).value))
        .toList();
  }

  /** Returns the URL parameters of every statement. */
  String getParameters() {
    return parameters;
  }

  /**
   * Returns a URL parameter with the allowed value nearest to {@code value}; empty if there is
   * none.
   */
  String formatParameter(String name, String value) {
    Setting setting = profile.get(name);
    if (setting == null || !setting.isChangeable) {
      return "";
    }
    return "&" + name + "=" + getNearestValue(setting, value);
  }

  private static String getNearestValue(Setting setting, String value) {
    if (!setting.isChangeable) {
      return setting.value;
    }
    boolean isTooLow = !setting.minimum.isEmpty() && isGreater(setting.minimum, value);
    boolean isTooHigh = !setting.maximum.isEmpty() && isGreater(value, setting.maximum);
    return isTooLow ? setting.minimum : isTooHigh ? setting.maximum : value;
  }

  private static boolean isGreater(String left, String right) {
    return Character.isDigit(left.charAt(0))
        && Character.isDigit(right.charAt(0))
        && Double.parseDouble(left) > Double.parseDouble(right);
  }

  private String formatParameters(Map<String, String> settings) {
    return listDeviations(settings).stream()
        .map(name -> formatParameter(name, requireNonNull(settings.get(name))))
        .collect(joining());
  }

  /** Any user may assign a setting its current value. */
  private Stream<Map.Entry<String, String>> streamAllowedSettings(Map<String, String> settings) {
    return settings.entrySet().stream()
        .filter(
            entry ->
                profile.get(entry.getKey()) instanceof Setting setting
                    && (setting.isChangeable || setting.value.equals(entry.getValue())));
  }

  private boolean canApply(Map<String, String> settings) {
    return listDeviations(settings).stream().allMatch(this::isChangeable);
  }

  private boolean isChangeable(String name) {
    return profile.get(name) instanceof Setting setting && setting.isChangeable;
  }

  /** Lists the settings that the server has, with another value. */
  private List<String> listDeviations(Map<String, String> settings) {
    return settings.keySet().stream()
        .filter(
            name ->
                profile.get(name) instanceof Setting setting
                    && !setting.value.equals(settings.get(name)))
        .toList();
  }

  private static Map<String, String> parseSettings(String assignments) {
    Map<String, String> settings = new LinkedHashMap<>();
    Pattern.compile("(\\w+)=(\\w+)")
        .matcher(assignments)
        .results()
        .forEach(assignment -> settings.put(assignment.group(1), assignment.group(2)));
    return settings;
  }
}
