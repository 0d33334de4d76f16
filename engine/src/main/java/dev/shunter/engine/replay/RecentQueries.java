package dev.shunter.engine.replay;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.peers.ClusterCall;
import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.QueryTemplate;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A sample of the latest short queries, for peers that start. It exists only in memory.
 * Thread-safe.
 */
public final class RecentQueries {
  private static final int CAPACITY = 1024;
  private static final int MAXIMUM_TEXT_LENGTH = 4096;
  private static final int MAXIMUM_PARAMETER_BYTE_COUNT = 1024;
  private static final Duration MAXIMUM_DURATION = Duration.ofMillis(500);

  /**
   * What a planner needs to repeat a query.
   *
   * @param typeOids the declared type of each parameter
   * @param parameters in text form
   * @param fingerprint that of the template that ran; null from a planner of 95c7bc85
   */
  record Example(
      String text,
      List<String> searchPath,
      String timeZone,
      List<Integer> typeOids,
      List<@Nullable String> parameters,
      @Nullable Long fingerprint) {}

  private record Entry(
      long fingerprint,
      String text,
      List<String> searchPath,
      ZoneId timeZone,
      List<Type> declaredTypes,
      List<Type> parameterTypes,
      List<@Nullable Object> parameters) {
    Example toExample() {
      List<@Nullable String> texts = new ArrayList<>();
      for (Object value : parameters) {
        texts.add(
            value == null
                ? null
                : TextCodec.format(parameterTypes.get(texts.size()), value, timeZone));
      }
      return new Example(
          text,
          searchPath,
          timeZone.getId(),
          declaredTypes.stream().map(Type::getOid).toList(),
          texts,
          fingerprint);
    }
  }

  private final AtomicReferenceArray<@Nullable Entry> entries =
      new AtomicReferenceArray<>(CAPACITY);
  private final ClusterNode<?> cluster;
  private final ClusterCall<Integer, Example> call;

  public RecentQueries(ClusterNode<?> cluster, String nodeName) {
    this.cluster = cluster;
    call =
        new ClusterCall<>(
            cluster,
            nodeName,
            "warm-up.examples.1",
            Integer.class,
            Example[].class,
            this::listExamples);
  }

  /**
   * Records a query that was answered in {@code elapsedNanos}, for a user who may read all its
   * tables.
   */
  public void recordQuery(
      PreparedQuery query,
      List<String> searchPath,
      ZoneId timeZone,
      List<Type> declaredTypes,
      List<@Nullable Object> parameters,
      long elapsedNanos) {
    QueryTemplate template = query.getTemplate();
    String text = query.getText().getText();
    long byteCount = (long) Long.BYTES * parameters.size();
    for (Object value : parameters) {
      byteCount += ObjectVector.estimateValueByteCount(value);
    }
    if (!template.readsCreatedTable()
        && template.findWrite() == null
        && elapsedNanos <= MAXIMUM_DURATION.toNanos()
        && text.length() <= MAXIMUM_TEXT_LENGTH
        && byteCount <= MAXIMUM_PARAMETER_BYTE_COUNT) {
      entries.set(
          ThreadLocalRandom.current().nextInt(CAPACITY),
          new Entry(
              template.getFingerprint(),
              text,
              searchPath,
              timeZone,
              declaredTypes,
              template.getClientParameterTypes(),
              parameters));
    }
  }

  /** Returns queries of the reachable peers, in which each template occurs by its frequency. */
  List<Example> fetchExamples() {
    int peerCount = Math.max(1, cluster.listReachablePeers().size());
    return call.gatherRows(2 * CAPACITY / peerCount, _ -> {});
  }

  private List<Example> listExamples(int limit) {
    List<Entry> sampled =
        IntStream.range(0, CAPACITY).mapToObj(entries::get).filter(Objects::nonNull).toList();
    Map<Long, Long> counts =
        sampled.stream().collect(Collectors.groupingBy(Entry::fingerprint, Collectors.counting()));
    return sampled.stream()
        .filter(entry -> counts.getOrDefault(entry.fingerprint, 0L) > 1)
        .limit(limit)
        .map(Entry::toExample)
        .toList();
  }
}
