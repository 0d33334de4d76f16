package dev.shunter.executor;

import static dev.shunter.executor.PlanBuilder.KEY_PARAMETER;
import static dev.shunter.executor.PlanBuilder.createLiteral;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.BatchLoop;
import dev.shunter.core.plan.PlanNode.Batching;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Remote;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The driver has rows of a key and a rank. It sorts by rank, and breaks ties at random. */
class BatchLoopTest {
  private static final int RELATION_ID = 1000;
  private static final int COUNT_PARAMETER = 1;
  private static final int ROW_COUNT = 3000;

  private final PlanBuilder builder = new PlanBuilder();
  private final List<Long> fetchCounts = new ArrayList<>();
  private final List<Long> sentKeys = new ArrayList<>();
  private final Random random = new Random(1);
  private TestNode node;

  @BeforeEach
  void startNode(@TempDir Path directory) {
    node = new TestNode(directory, TestNode.AMPLE_MEMORY);
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void sendsEachKeyOnceAndStopsWhenTheLimitIsFull() {
    List<long[]> rows =
        LongStream.range(0, ROW_COUNT).mapToObj(key -> new long[] {key, key}).toList();
    assertThat(node.runPlan(createLoop(rows, 50, 5, false, true)))
        .extracting(List::getFirst)
        .contains(0L, 50L, 100L, 150L, 200L);
    assertThat(fetchCounts).hasSizeBetween(2, 5).isSorted();
    assertThat(sentKeys).doesNotHaveDuplicates().hasSizeLessThan(600);
    assertThat(node.getConnector("a").sessions)
        .singleElement()
        .matches(session -> session.options.isMultiStatement() && session.isVerified);
  }

  @Test
  void joinsAPrefixOfTheDriverWhateverItsTies() {
    for (int trial = 0; trial < 400; trial++) {
      int rankCount = List.of(1, 3, 40, 2000).get(trial % 4);
      int keyCount = 1 + random.nextInt(500);
      int divisor = 1 + random.nextInt(60);
      int limit = 1 + random.nextInt(150);
      boolean needsAllTies = random.nextBoolean();
      List<long[]> rows =
          Stream.generate(() -> new long[] {random.nextInt(keyCount), random.nextInt(rankCount)})
              .limit(ROW_COUNT)
              .toList();
      List<List<Object>> actual =
          node.runPlan(createLoop(rows, divisor, limit, needsAllTies, random.nextBoolean()));
      List<List<Object>> omitted =
          rows.stream()
              .filter(row -> row[0] % divisor == 0)
              .map(row -> List.<Object>of(row[0], row[1], row[0]))
              .collect(Collectors.toCollection(ArrayList::new));
      assertThat(actual).hasSizeGreaterThanOrEqualTo(Math.min(limit, omitted.size()));
      for (List<Object> row : actual) {
        assertThat(omitted.remove(row)).as("row %s of trial %d exists", row, trial).isTrue();
      }
      long lastRank = actual.stream().mapToLong(row -> (Long) row.get(1)).max().orElse(0);
      assertThat(omitted)
          .as("trial %d", trial)
          .allMatch(row -> (Long) row.get(1) >= lastRank + (needsAllTies ? 1 : 0));
    }
  }

  /** Creates a loop whose bind join matches the keys that are multiples of {@code divisor}. */
  private PlanNode createLoop(
      List<long[]> rows, int divisor, long limit, boolean needsAllTies, boolean isResumable) {
    List<Column> columns =
        List.of(builder.createColumn(Type.BIGINT), builder.createColumn(Type.BIGINT));
    PlanNode driver =
        builder.createRemote(
            "a",
            columns,
            List.of(),
            (_, arguments, sink) -> {
              long count = (Long) arguments.context().parameters().get(COUNT_PARAMETER);
              fetchCounts.add(count);
              List<long[]> shuffled = new ArrayList<>(rows);
              Collections.shuffle(shuffled, random);
              shuffled.stream()
                  .sorted(Comparator.comparingLong(row -> row[1]))
                  .limit(count)
                  .gather(Gatherers.windowFixed(100))
                  .map(BatchLoopTest::createBatch)
                  .forEach(sink::accept);
            });
    PlanNode body =
        builder.createBindJoin(
            builder.createReference(RELATION_ID, columns),
            "b",
            (_, arguments, sink) -> {
              List<Long> keys =
                  ((List<?>) arguments.context().parameters().get(KEY_PARAMETER))
                      .stream().map(Long.class::cast).toList();
              sentKeys.addAll(keys);
              sink.accept(
                  Rows.createBatch(
                      keys.stream()
                          .mapToLong(key -> key)
                          .filter(key -> key % divisor == 0)
                          .toArray()));
            });
    return new BatchLoop(
        RELATION_ID,
        addCountParameter((Remote) driver),
        body,
        new Batching(
            COUNT_PARAMETER,
            List.of(new SortKey(columns.getLast(), false, false)),
            needsAllTies,
            isResumable,
            createLiteral(limit),
            createLiteral(null),
            1,
            0));
  }

  private static Remote addCountParameter(Remote remote) {
    PlanNode sorted =
        new Sort(remote.fragment(), List.of(new SortKey(remote.columns().getLast(), false, false)));
    return new Remote(
        remote.fragmentId(),
        remote.backend(),
        new Limit(
            sorted, new Parameter(COUNT_PARAMETER, Type.BIGINT), createLiteral(null), List.of()),
        remote.prepared(),
        List.of(),
        List.of());
  }

  private static Batch createBatch(List<long[]> rows) {
    return new Batch(
        IntStream.range(0, 2)
            .mapToObj(
                column ->
                    Rows.createBatch(rows.stream().mapToLong(row -> row[column]).toArray())
                        .getColumn(0))
            .toList(),
        rows.size());
  }
}
