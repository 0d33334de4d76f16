package dev.shunter.engine.activity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.engine.report.QueryIds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryArchiveTest {
  private static final QueryFilter ALL = new QueryFilter(null, "", 10_000);

  private final Path directory;
  private final QueryArchive archive;

  QueryArchiveTest(@TempDir Path directory) {
    this.directory = directory;
    archive = new QueryArchive(directory, Duration.ofDays(1));
  }

  @Test
  void deletesEntriesAfterTheRetention() {
    addEntry(Instant.now().minus(Duration.ofHours(25)), "expired");
    addEntry(Instant.now().minus(Duration.ofHours(23)), "retained");
    archive.deleteExpiredFiles();
    assertThat(listTexts()).containsExactly("retained");
  }

  /** ADM91. */
  @Test
  void appliesAShorterRetentionToTheCurrentFile() {
    addEntry(Instant.now().minusSeconds(2), "expired");
    long queryId = archive.searchEntries(ALL).get(0).queryId();

    var shortArchive = new QueryArchive(directory, Duration.ofSeconds(1));
    assertThat(shortArchive.searchEntries(ALL).toList()).isEmpty();
    assertThat(shortArchive.findEntry(queryId)).isEmpty();

    new QueryArchive(directory, Duration.ZERO).deleteExpiredFiles();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void skipsAnEntryThatACrashTruncated() throws IOException {
    Instant time = Instant.now();
    addEntry(time, "tab\tand\nline é");
    try (Stream<Path> files = Files.list(directory)) {
      Files.write(
          files.findAny().orElseThrow(),
          new byte[] {'\n', '{', '\t', (byte) 0xC3},
          StandardOpenOption.APPEND);
    }
    addEntry(time, "later");
    assertThat(listTexts()).containsExactly("later", "tab\tand\nline é");
  }

  @Test
  void limitsABurstToItsOwnPeriod() {
    Instant time = Instant.now().minusSeconds(600);
    addEntry(time.minusSeconds(600), "before");
    for (int index = 0; index < 20; index++) {
      addEntry(time, "x".repeat(QueryArchive.FILE_BYTE_LIMIT / 20));
    }
    addEntry(time.plusSeconds(600), "after");
    assertThat(archive.getDroppedCount()).isEqualTo(11);
    assertThat(listTexts()).hasSize(11).startsWith("after").endsWith("before");
  }

  @Test
  void keepsEveryEntryIfOnePlanCannotBeDescribed() {
    var summary =
        new FinishedQuery(1, "planner1", Instant.now(), "ana", "deep", 1, 0, null, null, "ana");
    archive.addEntry(
        summary,
        () -> {
          throw new StackOverflowError();
        });
    addEntry(summary.finishedAt(), "next");
    assertThat(listTexts()).containsExactly("next", "deep");
  }

  /** KC28. */
  @Test
  void keepsAnEntryAcrossACrash() {
    var summary =
        new FinishedQuery(1, "planner1", Instant.now(), "ana", "last", 1, 0, null, null, "ana");
    archive.addEntry(summary, () -> new QueryDetail(summary));
    assertThat(new QueryArchive(directory, Duration.ofDays(1)).searchEntries(ALL).toList())
        .as("the entries after a crash")
        .containsExactly(summary);
  }

  /** HIST311. The write lasts until the caller has returned or has begun to wait for it. */
  @ParameterizedTest
  @ValueSource(strings = {"HV00N", "57P03"})
  void delaysNoRefusalOfAnOutage(String errorCode) {
    var summary =
        new FinishedQuery(1, "planner1", Instant.now(), "ana", "late", 1, 0, errorCode, "", "ana");
    var detail = new CompletableFuture<QueryDetail>();
    Thread caller = Thread.ofPlatform().start(() -> archive.addEntry(summary, detail::join));
    Thread.State state;
    do {
      Thread.yield();
      state = caller.getState();
    } while (state != Thread.State.TERMINATED && state != Thread.State.TIMED_WAITING);
    detail.complete(new QueryDetail(summary));

    assertThat(state).isEqualTo(Thread.State.TERMINATED);
    assertThat(listTexts()).containsExactly("late");
  }

  private void addEntry(Instant time, String text) {
    long queryId = new QueryIds(0, () -> time).createId();
    var summary =
        new FinishedQuery(queryId, "planner1", time, "ana", text, 1, 0, null, null, "ana");
    archive.addEntry(summary, () -> new QueryDetail(summary));
    archive.flushEntries();
  }

  private List<String> listTexts() {
    return archive.searchEntries(ALL).stream().map(FinishedQuery::text).toList();
  }
}
