package dev.shunter.core.connector;

import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.vector.Batch;
import java.time.ZoneOffset;
import java.util.List;

/**
 * The values for one execution of a fragment.
 *
 * @param context holds the parameters, bind keys included; an array may have a million elements
 * @param tables the batches of each {@code SentTable}, by table index; possibly none
 * @param splitCount how many concurrent ranges a splittable fragment should be read as
 */
public record FragmentArguments(
    EvaluationContext context, List<List<Batch>> tables, int splitCount) {
  /** For a fragment that depends on no parameter, table or time zone. */
  public static final FragmentArguments NONE =
      new FragmentArguments(
          new EvaluationContext(List.of(), ZoneOffset.UTC, 0, null), List.of(), 1);
}
