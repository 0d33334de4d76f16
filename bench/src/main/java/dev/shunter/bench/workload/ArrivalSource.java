package dev.shunter.bench.workload;

import java.util.List;
import java.util.function.Supplier;

/** A stream of queries, some of which arrive at the same instant. */
public interface ArrivalSource {
  /** Returns the queries of the next instant, possibly none. */
  List<Query> drawArrival();

  /** Returns the long-run mean size of {@link #drawArrival}'s result. */
  double getMeanQueryCount();

  /** Returns {@code queries} if it is an arrival source, and otherwise its queries one by one. */
  static ArrivalSource adaptSupplier(Supplier<Query> queries) {
    return queries instanceof ArrivalSource source
        ? source
        : new ArrivalSource() {
          @Override
          public List<Query> drawArrival() {
            return List.of(queries.get());
          }

          @Override
          public double getMeanQueryCount() {
            return 1;
          }
        };
  }
}
