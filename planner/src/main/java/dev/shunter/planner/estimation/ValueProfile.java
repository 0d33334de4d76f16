package dev.shunter.planner.estimation;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.type.TypeKind;
import dev.shunter.model.Hashes;
import dev.shunter.model.RowSample.Term;
import dev.shunter.model.TableStatistics.ColumnStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a predicate's selectivity that depends on the values of its parameters. */
sealed interface ValueProfile {
  float EQUALITY_VARIANCE = 2;

  /** Examines the parameters of one execution. */
  Effect examineValues(EstimationContext estimation);

  /** What the statistics say about some values, and the factor that corrects it for just those. */
  record Effect(double logPrior, @Nullable Term term) {
    static Effect create(double logPrior, long key, long valueHash, float variance) {
      return new Effect(logPrior, new Term(Hashes.combine(key, valueHash), 1, variance, true));
    }

    double evaluateLog(EstimationContext estimation) {
      return logPrior + (term == null ? 0 : estimation.getLogFactor(term));
    }
  }

  /** How many average values of the column one value, or an array of them, is worth. */
  record Membership(long key, @Nullable ColumnOrigin origin, Expression values)
      implements ValueProfile {
    private static final int MAXIMUM_EXAMINED_LENGTH = 32;

    /** A probe has measured these values, so an error is more likely that of another factor. */
    private static final float FREQUENT_VALUE_VARIANCE = 0.3f;

    @Override
    public Effect examineValues(EstimationContext estimation) {
      Object constant = estimation.findConstant(values);
      if (constant == null) {
        return new Effect(0, null);
      }
      List<?> elements = constant instanceof List<?> list ? list : List.of(constant);
      if (elements.size() > MAXIMUM_EXAMINED_LENGTH || (origin != null && origin.isUnique())) {
        return new Effect(Math.log(Math.max(1, elements.size())), null);
      }
      ColumnStatistics statistics = origin == null ? null : origin.findStatistics(estimation);
      double weight = 0;
      long setHash = 0;
      boolean isMeasured = true;
      for (Object element : elements) {
        long hash = estimation.hasher().hashValue(element);
        setHash += hash;
        isMeasured &= statistics != null && !Double.isNaN(statistics.findFraction(hash));
        weight += statistics == null ? 1 : getWeight(statistics, hash);
      }
      return Effect.create(
          Math.log(Math.max(weight, 1e-3)),
          key,
          setHash,
          isMeasured ? FREQUENT_VALUE_VARIANCE : EQUALITY_VARIANCE);
    }

    private static double getWeight(ColumnStatistics statistics, long valueHash) {
      double fraction = statistics.findFraction(valueHash);
      if (!Double.isNaN(fraction)) {
        return fraction * statistics.distinctCount();
      }
      double remainder = 1 - statistics.nullFraction();
      for (float frequent : statistics.frequentFractions()) {
        remainder -= frequent;
      }
      double rareValueCount = statistics.distinctCount() - statistics.frequentFractions().length;
      return Math.max(remainder * statistics.distinctCount() / Math.max(1, rareValueCount), 0.01);
    }
  }

  /** The share of a column that is neither null nor one of some values. */
  record Exclusion(long key, ColumnOrigin origin, Expression values) implements ValueProfile {
    /** A sample can miss values that are rare, or confined to a part of the table. */
    private static final double UNSEEN_FRACTION = 1e-3;

    @Override
    public Effect examineValues(EstimationContext estimation) {
      Object constant = estimation.findConstant(values);
      ColumnStatistics statistics = origin.findStatistics(estimation);
      if (constant == null || statistics == null) {
        return new Effect(0, null);
      }
      double excludedCount =
          Math.exp(new Membership(key, origin, values).examineValues(estimation).logPrior());
      double fraction =
          1 - statistics.nullFraction() - excludedCount / Math.max(1, statistics.distinctCount());
      return Effect.create(
          Math.log(Math.max(fraction, UNSEEN_FRACTION)),
          key,
          estimation.hasher().hashValue(constant),
          EQUALITY_VARIANCE);
    }
  }

  /** The share of a numeric or temporal column that lies between two optional bounds. */
  record Range(
      long key,
      TypeKind kind,
      @Nullable ColumnOrigin origin,
      @Nullable Expression lowerBound,
      @Nullable Expression upperBound)
      implements ValueProfile {
    private static final double MICROSECONDS_PER_DAY = 86_400e6;
    private static final double ASSUMED_SPAN_DAYS = 1000;
    private static final double DEFAULT_FRACTION = 0.2;

    /**
     * The guess for a computed value, such as a HAVING clause tests. It errs low, since too many
     * keys are noticed before they are sent.
     */
    private static final double COMPUTED_FRACTION = 0.04;

    private static final double MINIMUM_FRACTION = 1e-10;

    /** The table may have grown past its probed maximum, so no range counts as quite empty. */
    private static final double OUTSIDE_FRACTION = 1e-3;

    private static final int POSITION_BUCKET_COUNT = 24;
    private static final float VARIANCE = 0.7f;

    @Override
    public Effect examineValues(EstimationContext estimation) {
      double lower = toNumber(estimation.findConstant(lowerBound), Double.NEGATIVE_INFINITY);
      double upper = toNumber(estimation.findConstant(upperBound), Double.POSITIVE_INFINITY);
      // An inclusive range of days or integers holds one value even if its bounds are equal.
      double width = Math.max(upper - lower, kind.getStorage() == TypeKind.Storage.LONG ? 1 : 0);
      ColumnStatistics statistics = origin == null ? null : origin.findStatistics(estimation);
      if (statistics != null && statistics.maximum() > statistics.minimum()) {
        double span = statistics.maximum() - statistics.minimum();
        double start = Math.clamp((lower - statistics.minimum()) / span, 0, 1);
        double end = Math.clamp((upper - statistics.minimum()) / span, 0, 1);
        double share = statistics.getShareBelow(end) - statistics.getShareBelow(start);
        double fraction = Math.max(share, Math.min(width / span, OUTSIDE_FRACTION));
        long bucket =
            Hashes.combine(
                (long) (start * POSITION_BUCKET_COUNT), (long) (end * POSITION_BUCKET_COUNT));
        return Effect.create(Math.log(Math.max(fraction, MINIMUM_FRACTION)), key, bucket, VARIANCE);
      }
      double unitsPerDay =
          switch (kind) {
            case DATE -> 1;
            case TIMESTAMP, TIMESTAMPTZ -> MICROSECONDS_PER_DAY;
            default -> Double.NaN;
          };
      double fraction = width / unitsPerDay / ASSUMED_SPAN_DAYS;
      if (Double.isFinite(fraction)) {
        return new Effect(Math.log(Math.clamp(fraction, MINIMUM_FRACTION, 1)), null);
      }
      long bucket =
          Hashes.combine(quantizeBound(lower, unitsPerDay), quantizeBound(upper, unitsPerDay));
      return Effect.create(
          Math.log(origin == null ? COMPUTED_FRACTION : DEFAULT_FRACTION),
          key,
          estimation.hasher().hashValue(bucket),
          EQUALITY_VARIANCE);
    }

    /** Returns the fortnight of a temporal bound, or the order of magnitude of a number. */
    private static long quantizeBound(double bound, double unitsPerDay) {
      return Double.isNaN(unitsPerDay)
          ? Math.round(2 * Math.copySign(Math.log1p(Math.abs(bound)), bound))
          : Math.round(bound / unitsPerDay / 14);
    }

    /** A given bound is finite, so that the width between two bounds is never NaN. */
    private static double toNumber(@Nullable Object value, double fallback) {
      return value instanceof Number number && !Double.isNaN(number.doubleValue())
          ? Math.clamp(number.doubleValue(), -Float.MAX_VALUE, Float.MAX_VALUE)
          : fallback;
    }
  }

  /** Any other predicate, about whose values only experience says something. */
  record Opaque(long key, List<Expression> constants) implements ValueProfile {
    @Override
    public Effect examineValues(EstimationContext estimation) {
      long valueHash = 0;
      for (Expression constant : constants) {
        Object value = estimation.findConstant(constant);
        Object summary = value instanceof List<?> list ? (Object) (long) list.size() : value;
        valueHash = Hashes.combine(valueHash, estimation.hasher().hashValue(summary));
      }
      return Effect.create(0, key, valueHash, EQUALITY_VARIANCE);
    }
  }

  /** The value of a LIMIT, where NULL means no limit. */
  record RowLimit(Expression count) implements ValueProfile {
    private static final double UNLIMITED = 1e15;

    @Override
    public Effect examineValues(EstimationContext estimation) {
      double limit = estimation.findConstant(count) instanceof Long value ? value : UNLIMITED;
      return new Effect(Math.log(Math.max(1, limit)), null);
    }
  }
}
