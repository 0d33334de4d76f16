package dev.shunter.core.connector;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

final class DropMonitorTest implements DropMonitor.Requests<String> {
  private static final long HEALTH_CHECK_MILLIS = 500;

  private long nowMillis;
  private long byteCount;
  private Function<String, Boolean> server = _ -> false;
  private final Map<String, Long> silenceStartsByRequest = new HashMap<>();
  private final List<Long> abortedSilences = new ArrayList<>();
  private final DropMonitor<String> monitor =
      new DropMonitor<>("store", this, () -> MILLISECONDS.toNanos(nowMillis));

  @Test
  void abortsAfterTwoLookupsAndDoublesTheTimeoutOncePerOutage() {
    for (int outage = 0; outage < 3; outage++) {
      silenceStartsByRequest.putAll(Map.of("first", nowMillis, "second", nowMillis));
      advanceClock(20_000);
    }
    advanceClock(1_800_000);
    silenceStartsByRequest.put("first", nowMillis);
    advanceClock(20_000);
    assertThat(abortedSilences)
        .containsExactly(4500L, 4500L, 6000L, 6000L, 10_000L, 10_000L, 4500L);
  }

  @Test
  void waitsLongerForALargeRequest() {
    byteCount = 640 << 10;
    silenceStartsByRequest.put("large", nowMillis);
    advanceClock(60_000);
    assertThat(abortedSilences).containsExactly(24_000L);
  }

  @Test
  void keepsARequestThatRunsAtEverySecondLookup() {
    server = _ -> nowMillis % 4000 == 500;
    silenceStartsByRequest.put("slow", nowMillis);
    advanceClock(60_000);
    assertThat(abortedSilences).isEmpty();
  }

  @Test
  void keepsARequestThatReceivesAByteDuringTheSecondLookup() {
    server =
        request -> {
          if (nowMillis == 4500) {
            silenceStartsByRequest.put(request, nowMillis);
          }
          return false;
        };
    silenceStartsByRequest.put("late", nowMillis);
    advanceClock(8000);
    assertThat(abortedSilences).isEmpty();
  }

  @Test
  void ignoresLookupsThatFailOrProveNothing() {
    server =
        _ -> {
          if (nowMillis == 5000) {
            throw new IllegalStateException("no response");
          }
          return (nowMillis == 2500 || nowMillis == 9000) ? false : null;
        };
    silenceStartsByRequest.put("routed", nowMillis);
    advanceClock(20_000);
    assertThat(abortedSilences).containsExactly(9000L);
  }

  @Override
  public Collection<String> listRequests() {
    return silenceStartsByRequest.keySet();
  }

  @Override
  public long getSilentNanos(String request) {
    return MILLISECONDS.toNanos(nowMillis - silenceStartsByRequest.get(request));
  }

  @Override
  public long getByteCount(String request) {
    return byteCount;
  }

  @Override
  public Object findBackoffKey(String request) {
    return "shared";
  }

  @Override
  public Map<String, Boolean> lookUpRequests(List<String> requests) {
    Map<String, Boolean> results = new HashMap<>();
    requests.forEach(request -> results.computeIfAbsent(request, server));
    return results;
  }

  @Override
  public void abortRequest(String request) {
    abortedSilences.add(nowMillis - silenceStartsByRequest.remove(request));
  }

  private void advanceClock(long millis) {
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
      nowMillis += HEALTH_CHECK_MILLIS;
      monitor.inspectRequests();
    }
  }
}
