package dev.shunter.pgwire;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An analyzed statement, which may be executed any number of times. */
public interface PreparedStatement {
  /** The estimated memory of a statement; a user pays once for each {@code sharedObject}. */
  record Footprint(long ownByteCount, Object sharedObject, long sharedByteCount) {}

  /** Returns the resolved type of every parameter. */
  List<Type> getParameterTypes();

  /** Returns null if the statement returns no rows. Called only to answer a Describe message. */
  @Nullable List<ResultColumn> getColumns();

  /**
   * Tests whether the next execution may return other columns than are expected. Their description
   * then waits for an Execute that follows it directly.
   */
  default boolean hasProvisionalColumns() {
    return false;
  }

  /** Makes the provisional columns final and returns them, without a new analysis. */
  default @Nullable List<ResultColumn> publishColumns() {
    return getColumns();
  }

  /** Returns the text under which the statement's errors are recorded. */
  default String getText() {
    return "";
  }

  /**
   * Runs the statement to completion.
   *
   * @param parameters boxed values of the types of {@link #getParameterTypes}, of which the
   *     statement must validate the labels of enums
   * @param cancellation signalled by a CancelRequest, and when the client disconnects
   */
  StatementResult execute(List<@Nullable Object> parameters, CancellationToken cancellation);

  /** Estimates the memory that the statement retains, given the size of its text. */
  default Footprint estimateFootprint(int textByteCount) {
    return new Footprint(textByteCount, this, 0);
  }

  /** Releases the statement's resources, once neither a name nor a portal refers to it. */
  default void close() {}
}
