package dev.shunter.core.connector;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.expression.Expression;
import org.jspecify.annotations.Nullable;

/**
 * States which stored values can fail a scan of a table. A reader's filter enters a view only if no
 * hidden row can raise an error, and a table without guarantees counts as able to fail on every
 * row. Damaged storage and exhausted resources are outside these guarantees.
 */
public interface ReadGuarantees {
  /** The rows whose value in one column can fail a scan of that column. */
  enum FailingRows {
    NONE,
    /** Only decoding can fail, so a row that the backend's filter rejects cannot. */
    RETURNED,
    ANY
  }

  /** The handle of a table that may have guarantees. */
  interface Handle {
    /** Returns null if a scan evaluates a view or a policy, or reads another system. */
    @Nullable ReadGuarantees findReadGuarantees();
  }

  static @Nullable ReadGuarantees findFor(Table table) {
    return table.handle() instanceof Handle handle ? handle.findReadGuarantees() : null;
  }

  FailingRows getFailingRows(TableColumn column);

  /**
   * Tests whether a scan's filter runs in the backend, if this holds for each {@code node} in it
   * that is a column, a call or an IN test. {@link PreparedFragment#acceptsContext} reports the
   * exceptions.
   */
  boolean isAlwaysPushed(Expression node);

  /** Returns how many digits a stored value of {@code column} can have beyond its precision. */
  default int getExcessDigitCount(TableColumn column) {
    return 0;
  }

  /** Tests whether a scan reads nothing of the rows that a filter on {@code column} rejects. */
  default boolean isPartitionColumn(TableColumn column) {
    return false;
  }
}
