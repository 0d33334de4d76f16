package dev.shunter.model;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The new values of the entries that change in each table of a {@link Model}. */
public record ModelDelta(
    SortedMap<Long, Factor> factors,
    SortedMap<Long, TableStatistics> tables,
    SortedMap<Long, SiteCosts> sites,
    SortedMap<Long, WorkSummary> summaries,
    SortedMap<Long, PlanHistory> histories,
    SchemaFacts schemaFacts,
    int formatVersion) {

  public static ModelDelta createEmpty() {
    return create(SchemaFacts.NONE, Formats.NEWEST);
  }

  /** Creates a delta whose tables are empty and mutable. */
  public static ModelDelta create(SchemaFacts schemaFacts, int formatVersion) {
    return new ModelDelta(
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>(),
        schemaFacts,
        formatVersion);
  }

  long findNewestTime() {
    return Stream.of(factors, tables, sites, summaries, histories)
        .flatMap(entries -> entries.values().stream())
        .filter(entry -> formatVersion < 3 || entry.isValid())
        .mapToLong(entry -> entry.updateTime())
        .max()
        .orElse(0);
  }
}
