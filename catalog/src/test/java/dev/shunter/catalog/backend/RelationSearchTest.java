package dev.shunter.catalog.backend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.connector.ExposedName;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelationSearchTest {
  /** USER60. */
  @Test
  void sendsAllQueuedNamesInOneSearch() throws InterruptedException {
    BlockingQueue<Set<ExposedName>> searches = new LinkedBlockingQueue<>();
    CompletableFuture<Boolean> searchEnd = new CompletableFuture<>();
    RelationSearch search =
        new RelationSearch(
            "sales",
            names -> {
              searches.add(names);
              searchEnd.join();
              return names;
            });
    List<ExposedName> names =
        IntStream.range(0, 40).mapToObj(index -> new ExposedName("sales", "t" + index)).toList();
    var _ = search.requestSearch(names.getFirst());
    assertThat(searches.take()).containsExactly(names.getFirst());
    for (ExposedName name : names) {
      var _ = search.requestSearch(name);
    }
    searchEnd.complete(true);
    assertThat(searches.take()).containsExactlyInAnyOrderElementsOf(names);
  }
}
