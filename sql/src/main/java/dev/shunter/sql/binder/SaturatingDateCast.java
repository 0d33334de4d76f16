package dev.shunter.sql.binder;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.conversion.Casts;
import dev.shunter.core.datetime.DateTimes;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts a date, or an array of dates, for a comparison with a timestamp. A date after the last
 * timestamp becomes a value between that and infinity. No backend evaluates this, so a column gets
 * it only in a lazy template.
 */
record SaturatingDateCast(Type type) implements ScalarFunction {
  @Override
  public String getName() {
    return "shunter.saturating_date_cast";
  }

  @Override
  public boolean isStrict() {
    return true;
  }

  @Override
  public Volatility getVolatility() {
    return type.containsKind(TypeKind.TIMESTAMPTZ) ? Volatility.STABLE : Volatility.IMMUTABLE;
  }

  @Override
  public FailureMode getFailureMode() {
    return FailureMode.NEVER;
  }

  @Override
  public @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context) {
    if (arguments[0] instanceof List<?> dates) {
      WorkMeter.chargeLoop(dates.size());
      return dates.stream()
          .map(
              date ->
                  date == null ? null : convertDate((Long) date, type.getElementType(), context))
          .toList();
    }
    return convertDate((Long) Objects.requireNonNull(arguments[0]), type, context);
  }

  private static @Nullable Object convertDate(
      long date, Type timestampType, EvaluationContext context) {
    return DateTimes.isFinite(date) && date > DateTimes.MAXIMUM_TIMESTAMP_DATE
        ? (Object) (DateTimes.INFINITY - 1)
        : Casts.cast(date, Type.DATE, timestampType, context);
  }
}
