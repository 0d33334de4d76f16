package dev.shunter.model;

import java.util.List;

/**
 * The durable record of one execution. It holds counts, times and hashes, never a user's value.
 *
 * @param time milliseconds since 1970 by the origin's clock; training does not use it
 * @param isDiagnostic whether a forced policy chose the plan; such a run trains nothing
 * @param plans the run itself, unless it was a probe
 * @param tables the findings of a probe
 */
public record Observation(
    long time,
    boolean isDiagnostic,
    List<PlanSample> plans,
    List<RowSample> rowSamples,
    List<WorkSample> workSamples,
    List<TableStatistics> tables,
    SchemaFacts schemaFacts) {

  public Observation(
      long time,
      boolean isDiagnostic,
      List<PlanSample> plans,
      List<RowSample> rowSamples,
      List<WorkSample> workSamples,
      List<TableStatistics> tables) {
    this(time, isDiagnostic, plans, rowSamples, workSamples, tables, SchemaFacts.NONE);
  }

  /** Creates the record of a schema discovery. */
  public static Observation create(long time, SchemaFacts facts) {
    return new Observation(time, false, List.of(), List.of(), List.of(), List.of(), facts);
  }
}
