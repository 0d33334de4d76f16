package dev.shunter.connector.postgresql;

import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeCategory;
import java.util.Set;

/**
 * The functions that a PostgreSQL backend evaluates as Shunter does. Those that read the session,
 * the catalog or the clock are absent, because the backend's are not the client's.
 */
final class PostgresFunctions {
  static final Set<String> SCALAR_FUNCTIONS =
      splitNames(
          """
          abs ceil ceiling degrees div exp floor gcd lcm ln log log10 mod power pow radians
          round scale sign sqrt trunc trim_scale width_bucket
          ascii bit_length btrim char_length character_length chr concat concat_ws initcap left
          length lower lpad ltrim md5 octet_length overlay position repeat replace reverse right
          rpad rtrim split_part starts_with strpos substr substring to_hex translate upper
          like_escape similar_to_escape regexp_replace regexp_match regexp_split_to_array
          string_to_array array_to_string array_length cardinality encode decode
          date_bin date_part date_trunc extract isfinite justify_days justify_hours
          justify_interval make_date make_time make_timestamp timezone to_char to_date
          to_number to_timestamp
          json_array_length jsonb_array_length json_typeof jsonb_typeof json_extract_path
          jsonb_extract_path json_extract_path_text jsonb_extract_path_text
          host masklen family network broadcast hostmask netmask set_masklen
          int4range int8range numrange daterange tsrange tstzrange isempty lower_inc lower_inf
          upper_inc upper_inf range_merge
          """);

  /**
   * In floating point, the last digit of these depends on the platform, as that of the
   * trigonometric functions does. Equal arguments must give equal results, so only Shunter
   * evaluates them.
   */
  static final Set<String> TRANSCENDENTAL_FUNCTIONS =
      splitNames("exp ln log log10 power pow ^ ||/");

  /** These depend on the case mappings and character classes of their arguments' collation. */
  static final Set<String> CHARACTER_CLASS_FUNCTIONS =
      splitNames(
          "lower upper initcap ~~* ~ ~* !~ !~* regexp_replace regexp_match regexp_split_to_array");

  /** These convert arguments of any type to text. */
  static final Set<String> FORMATTING_FUNCTIONS = splitNames("|| concat concat_ws array_to_string");

  /** These take a template, some of whose patterns depend on the {@code lc_} settings. */
  static final Set<String> TEMPLATE_FUNCTIONS =
      splitNames("to_char to_date to_number to_timestamp");

  /** These are syntax, so their names must not be quoted. */
  static final Set<String> KEYWORD_FUNCTIONS = splitNames("greatest least nullif");

  /** Aggregates and window functions. */
  static final Set<String> AGGREGATE_FUNCTIONS =
      splitNames(
          """
          count sum avg min max bool_and bool_or every bit_and bit_or string_agg array_agg
          stddev stddev_pop stddev_samp variance var_pop var_samp corr covar_pop covar_samp
          regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy
          regr_syy row_number rank dense_rank percent_rank cume_dist ntile lag lead first_value
          last_value nth_value
          """);

  static final Set<String> ORDERED_SET_FUNCTIONS =
      splitNames("percentile_cont percentile_disc mode");

  private PostgresFunctions() {}

  /** Tests whether a call of one of {@link #TEMPLATE_FUNCTIONS} formats or parses a number. */
  static boolean hasNumberTemplate(String name, Type firstArgumentType) {
    return name.equals("to_number")
        || TypeCategory.classify(firstArgumentType) == TypeCategory.NUMBER;
  }

  private static Set<String> splitNames(String names) {
    return Set.of(names.strip().split("\\s+", -1));
  }
}
