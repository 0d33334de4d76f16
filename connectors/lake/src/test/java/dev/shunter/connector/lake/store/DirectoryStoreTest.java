package dev.shunter.connector.lake.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.connector.BackendUnavailableException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DirectoryStoreTest {
  @TempDir Path directory;

  /** HIST8. Opening a named pipe without a writer blocks, as any call to a hung mount does. */
  @Test
  void endsEveryWaitForAHungFileSystem() throws Exception {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    try (DirectoryStore store = new DirectoryStore("lake", directory)) {
      List<CompletableFuture<byte[]>> reads = new ArrayList<>();
      for (int index = 0; index < 300; index++) {
        reads.add(startReading(store, ReadScope.createWithoutDeadline()));
      }
      assertThat(
              startReading(
                  store,
                  ReadScope.createWithDeadline(
                      System.nanoTime() + Duration.ofMillis(200).toNanos())))
          .failsWithin(Duration.ofMinutes(1))
          .withThrowableThat()
          .withMessageContaining("statement timeout");
      for (CompletableFuture<byte[]> read : reads) {
        assertThat(read)
            .failsWithin(Duration.ofMinutes(1))
            .withThrowableThat()
            .withCauseInstanceOf(BackendUnavailableException.class);
      }
    } finally {
      // A writer ends the blocked calls.
      try (RandomAccessFile _ = new RandomAccessFile(pipe.toFile(), "rw")) {
        Files.delete(pipe);
      }
    }
  }

  private static CompletableFuture<byte[]> startReading(DirectoryStore store, ReadScope scope) {
    return CompletableFuture.supplyAsync(
        () ->
            store.readRange(
                StoredObject.createImmutable("pipe", 1, ""), new ByteRange(0, 1), scope),
        Thread::startVirtualThread);
  }

  /** FILE33. The directory always holds a file, which can vanish before its attributes are read. */
  @Test
  void listsTheSuccessorOfAFileThatVanishesDuringTheListing(@TempDir Path root) throws Exception {
    Files.createFile(root.resolve("0"));
    FutureTask<Boolean> writer =
        new FutureTask<>(
            () -> {
              for (int index = 0; index < 2000; index++) {
                Files.createFile(root.resolve(Integer.toString(index + 1)));
                Files.delete(root.resolve(Integer.toString(index)));
                Thread.sleep(Duration.ofNanos(500_000));
              }
              return true;
            });
    Thread.ofPlatform().start(writer);
    try (DirectoryStore store = new DirectoryStore("lake", root)) {
      while (!writer.isDone()) {
        assertThat(store.listObjects("", true)).anyMatch(object -> !object.isDirectory());
      }
    } finally {
      writer.get();
    }
  }

  /** FILE41. Each write leaves half of the older content, which the next write would replace. */
  @Test
  void pinsNoFileThatIsOverwrittenInPlace(@TempDir Path root) throws Exception {
    Path file = Files.writeString(root.resolve("a"), "old old");
    Thread.sleep(50);
    try (DirectoryStore store = new DirectoryStore("lake", root)) {
      for (int index = 0; index < 20; index++) {
        Files.writeString(file, "new", StandardOpenOption.WRITE);
        StoredObject object = store.listObjects("a", false).getFirst();
        assertThat(store.pinObject(object, ReadScope.createWithoutDeadline())).isEqualTo(object);
      }
    }
  }
}
