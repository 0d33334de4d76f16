package dev.shunter.connector.lake.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.shunter.connector.lake.store.DirectoryStore;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.testing.KnownBug;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  /**
   * LIM28. The first two listings fall into the tick of the directory's last change, and a file
   * moves behind the cursor of each. Its moves leave the directory's coarse time as it is.
   */
  @Test
  @KnownBug(id = "LIM28", symptom = "the files of the snapshot")
  void findsALocalFileThatMovesWithinOneTick(@TempDir Path directory) throws Exception {
    Files.createFile(directory.resolve("moving"));
    AtomicInteger listingCount = new AtomicInteger();
    try (DirectoryStore store = new DirectoryStore("lake", directory)) {
      InvocationHandler handler =
          (_, method, arguments) ->
              switch (method.getName()) {
                case "listObjects" ->
                    store
                        .listObjects("", true)
                        .subList(0, listingCount.incrementAndGet() > 2 ? 2 : 1);
                case "hasStableVersion" -> listingCount.get() > 2;
                default -> method.invoke(store, arguments);
              };
      LakeSnapshot snapshot =
          new LakeSnapshot(
              "lake",
              new SharedListings(Reflection.newProxy(ObjectStore.class, handler)),
              Set.of(),
              ReadScope.createWithoutDeadline());
      assertThat(
              snapshot
                  .pinListings(List.of(new ListingKey.Directory("", true)))
                  .getFirst()
                  .getObjects())
          .as("the files of the snapshot")
          .extracting(StoredObject::path)
          .contains("moving");
    }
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
