package dev.shunter.sql.parser;

import java.util.Set;

/** The classes of PostgreSQL's keywords that restrict where a word can be a name. */
final class Keywords {
  static final Set<String> RESERVED =
      splitWords(
          """
          all analyse analyze and any array as asc asymmetric both case cast check collate column
          constraint create current_catalog current_date current_role current_time
          current_timestamp current_user default deferrable desc distinct do else end except false
          fetch for foreign from grant group having in initially intersect into lateral leading
          limit localtime localtimestamp not null offset on only or order placing primary
          references returning select session_user some symmetric table then to trailing true
          union unique user using variadic when where window with""");

  /** Words that can name a function or a type, but no column or table. */
  static final Set<String> FUNCTION_NAMES =
      splitWords(
          """
          authorization binary collation concurrently cross current_schema freeze full ilike inner
          is isnull join left like natural notnull outer overlaps right similar tablesample
          verbose""");

  /** Words that label an output column only after AS. */
  static final Set<String> LABELS_AFTER_AS =
      splitWords(
          """
          array as char character create day except fetch filter for from grant group having hour
          intersect into isnull limit minute month notnull offset on order over overlaps precision
          returning second to union varying where window with within without year""");

  /** The first words of the statements whose next word names a kind of object. */
  static final Set<String> DEFINITION_COMMANDS = splitWords("create alter drop");

  /** The kinds of objects for which some forms of those statements are supported. */
  static final Set<String> DEFINED_OBJECTS =
      Set.of("table", "view", "materialized view", "index", "schema");

  /** The first words of PostgreSQL's other statements. */
  static final Set<String> UNSUPPORTED_COMMANDS =
      splitWords(
          """
          call do listen notify load checkpoint merge grant revoke reindex cluster vacuum
          import security""");

  private Keywords() {}

  static Set<String> splitWords(String words) {
    return Set.of(words.split("\\s+"));
  }
}
