package dev.shunter.bench.peak;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.answer.Answer;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.Template;
import dev.shunter.sandbox.write.Commit;
import dev.shunter.sandbox.write.WriteStream;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Treats each written table as a ledger: the answer to a ledger query shows how many commits it
 * saw, which must be a number that existed while the query ran.
 */
final class FreshnessCheck {
  /** A query of the rows that {@code stream} wrote from commit {@code firstCommitIndex} on. */
  record LedgerRead(WriteStream stream, int firstCommitIndex) {}

  private FreshnessCheck() {}

  /** Selects the updated value, or each table's name and its row count from {@code firstKey} on. */
  static Query createQuery(WriteStream stream, Object firstKey) {
    String literal = Template.formatLiteral(firstKey);
    return Query.createAdHoc(
        "ledger_" + stream.getLabel(),
        stream.getUpdatedColumn() != null
            ? "SELECT %s FROM %s WHERE %s = %s"
                .formatted(
                    stream.getUpdatedColumn(),
                    stream.getTableName(),
                    stream.getKeyColumn(),
                    literal)
            : stream.getRowsPerKey().keySet().stream()
                .map(
                    table ->
                        "SELECT '%1$s', count(*) FROM %1$s WHERE %2$s >= %3$s"
                            .formatted(table, stream.getKeyColumn(), literal))
                .collect(Collectors.joining(" UNION ALL ")));
  }

  /**
   * Describes why an answer is wrong, or returns null.
   *
   * @param commits all commits of the stream, in order
   */
  static @Nullable String findViolation(LedgerRead read, QueryRecord record, List<Commit> commits) {
    Answer answer = requireNonNull(record.answer());
    long lowestCount =
        commits.stream().filter(commit -> commit.endNanos() < record.startNanos()).count();
    long highestCount =
        commits.stream().filter(commit -> commit.startNanos() < record.endNanos()).count();
    List<List<String>> rows =
        IntStream.range(0, answer.rows().size())
            .mapToObj(answer::getCells)
            .sorted(Comparator.comparing(List::getFirst))
            .toList();
    return LongStream.rangeClosed(lowestCount, highestCount)
            .anyMatch(count -> matchesState(read, rows, count))
        ? null
        : "expected the state after %d to %d commits, counted from commit %d, but got %s: %s"
            .formatted(lowestCount, highestCount, read.firstCommitIndex(), rows, record.query());
  }

  private static boolean matchesState(LedgerRead read, List<List<String>> rows, long commitCount) {
    WriteStream stream = read.stream();
    if (stream.getUpdatedColumn() != null) {
      // A numeric column holds the commit's number as its unscaled value.
      return rows.size() == 1
          && rows.getFirst().getFirst().replace(".", "").matches("0*" + commitCount);
    }
    long keyCount = (commitCount - read.firstCommitIndex()) * stream.getKeysPerCommit();
    return rows.equals(
        stream.getRowsPerKey().entrySet().stream()
            .map(table -> List.of(table.getKey(), Long.toString(keyCount * table.getValue())))
            .toList());
  }
}
