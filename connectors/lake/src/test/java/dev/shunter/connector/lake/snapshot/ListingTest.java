package dev.shunter.connector.lake.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.connector.lake.store.StoredObject;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ListingTest {
  private static final long STEP_NANOS = Duration.ofMillis(2).toNanos();

  private long nowNanos = STEP_NANOS;
  private Listing listing = Listing.createFirst(createObjects("a"), 0, nowNanos);

  @Test
  void neverConfirmsListingsThatMissAnObjectWhichIsRenamedContinuously() {
    Random random = new Random(1);
    isConfirmedAfterListing("a", "moving");
    for (int index = 0; index < 100_000; index++) {
      boolean isMissed = random.nextInt(3) == 0;
      assertThat(
              isMissed
                  ? isConfirmedAfterListing("a")
                  : isConfirmedAfterListing("a", "moving" + index))
          .isFalse();
    }
    assertThat(countListingsUntilConfirmed("a", "final")).isEqualTo(18);
  }

  @Test
  void confirmsAnAppendOrACompactionWithOneMoreListing() {
    assertThat(countListingsUntilConfirmed("a", "b")).isEqualTo(2);
    nowNanos += Duration.ofSeconds(2).toNanos();
    assertThat(countListingsUntilConfirmed("c")).isEqualTo(2);
  }

  private int countListingsUntilConfirmed(String... paths) {
    int count = 1;
    while (!isConfirmedAfterListing(paths)) {
      count++;
    }
    return count;
  }

  private boolean isConfirmedAfterListing(String... paths) {
    nowNanos += 2 * STEP_NANOS;
    listing = listing.createNext(createObjects(paths), nowNanos - STEP_NANOS, nowNanos, false);
    return listing.sinceNanos() <= listing.untilNanos();
  }

  private static List<StoredObject> createObjects(String... paths) {
    return Stream.of(paths).map(path -> StoredObject.createImmutable(path, 1, "1")).toList();
  }
}
