package dev.shunter.core.function;

import dev.shunter.core.concurrent.CancellationToken;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of an evaluation other than rows.
 *
 * @param parameters the boxed value of each {@code Parameter}, by index
 * @param transactionTimestamp the value of {@code now()}, in microseconds since 1970-01-01 UTC
 * @param isDayFirst whether DateStyle is DMY, so that the text 04.03.2025 is a day in March
 * @param session the server's session, for the functions and tables that the server defines
 * @param cancellation checked between rows, because one batch of costly calls can take minutes
 */
public record EvaluationContext(
    List<@Nullable Object> parameters,
    ZoneId timeZone,
    long transactionTimestamp,
    boolean isDayFirst,
    @Nullable Object session,
    CancellationToken cancellation) {
  /** Creates a context that is never cancelled, and that reads the month of a date first. */
  public EvaluationContext(
      List<@Nullable Object> parameters,
      ZoneId timeZone,
      long transactionTimestamp,
      @Nullable Object session) {
    this(parameters, timeZone, transactionTimestamp, false, session, new CancellationToken());
  }

  public EvaluationContext withDayFirst(boolean isEnabled) {
    return new EvaluationContext(
        parameters, timeZone, transactionTimestamp, isEnabled, session, cancellation);
  }

  public EvaluationContext withCancellation(CancellationToken newCancellation) {
    return new EvaluationContext(
        parameters, timeZone, transactionTimestamp, isDayFirst, session, newCancellation);
  }

  public EvaluationContext withParameters(List<@Nullable Object> newParameters) {
    return new EvaluationContext(
        newParameters, timeZone, transactionTimestamp, isDayFirst, session, cancellation);
  }
}
