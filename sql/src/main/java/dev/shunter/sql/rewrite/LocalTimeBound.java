package dev.shunter.sql.rewrite;

import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_SECOND;

import dev.shunter.core.datetime.DateTimes;
import dev.shunter.core.datetime.TimeZones;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import java.time.Instant;
import java.time.zone.ZoneOffsetTransition;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts an instant to the local times that replace it in a comparison with a local time. All are
 * equal unless the session's time zone has a transition near that instant.
 */
enum LocalTimeBound implements ScalarFunction {
  /** The first local time that is converted with the offset after the transition. */
  TRANSITION,
  /** The bound for the local times before {@link #TRANSITION}. */
  BEFORE_TRANSITION,
  /** The bound for all other local times. */
  AFTER_TRANSITION;

  @Override
  public String getName() {
    return "shunter.local_time_" + name().toLowerCase(Locale.ROOT);
  }

  @Override
  public boolean isStrict() {
    return true;
  }

  @Override
  public Volatility getVolatility() {
    return Volatility.STABLE;
  }

  @Override
  public FailureMode getFailureMode() {
    return FailureMode.OVERFLOW;
  }

  @Override
  public Object apply(@Nullable Object[] arguments, EvaluationContext context) {
    long microseconds = (Long) Objects.requireNonNull(arguments[0]);
    if (!DateTimes.isFinite(microseconds)) {
      return microseconds;
    }
    Instant instant = Instant.ofEpochSecond(Math.floorDiv(microseconds, MICROSECONDS_PER_SECOND));
    ZoneOffsetTransition transition = TimeZones.findNearbyTransition(instant, context.timeZone());
    if (transition == null) {
      return TimeZones.convertToLocal(microseconds, context.timeZone());
    }
    return switch (this) {
      case TRANSITION ->
          TimeZones.convertToLocal(
              transition.toEpochSecond() * MICROSECONDS_PER_SECOND, transition.getOffsetAfter());
      case BEFORE_TRANSITION ->
          TimeZones.convertToLocal(microseconds, transition.getOffsetBefore());
      case AFTER_TRANSITION -> TimeZones.convertToLocal(microseconds, transition.getOffsetAfter());
    };
  }
}
