package dev.shunter.segments.transfer;

import com.google.common.hash.HashCode;
import com.google.common.primitives.Bytes;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.segments.file.DamagedFileException;
import dev.shunter.segments.file.StoredFile;
import dev.shunter.segments.table.TaskScheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests of peers. It serves only the files that are registered or offered. */
record FileServer(FileRegistry registry, FileOffers offers, TaskScheduler scheduler) {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileServer.class);
  private static final long ARRIVAL_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /** Does not block, and the result never fails. */
  CompletableFuture<byte[]> handleRequest(String peer, byte[] request) {
    try {
      return switch (FileRequest.decodeRequest(request)) {
        case FileRequest.Read read -> respondInTask(() -> readBlock(read));
        case FileRequest.Verify(HashCode id) -> respondInTask(() -> verifyFile(id));
        case FileRequest.Prefetch(var header) ->
            registry
                .prefetchFile(header, peer, offers::isTableListed)
                .thenApply(_ -> FileCalls.REFUSAL);
      };
    } catch (IOException | DamagedFileException failure) {
      LOGGER.warn("{} has sent an invalid request for a file: {}", peer, failure.toString());
      return CompletableFuture.completedFuture(FileCalls.REFUSAL);
    }
  }

  /** A read of a mapped file can block. */
  private CompletableFuture<byte[]> respondInTask(Supplier<byte[]> responder) {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    scheduler.startTask(
        () -> {
          try {
            response.complete(responder.get());
          } catch (DamagedFileException failure) {
            LOGGER.debug("Could not serve a file", failure);
          } finally {
            response.complete(FileCalls.REFUSAL);
          }
        });
    return response;
  }

  private byte[] readBlock(FileRequest.Read read) {
    if (read.mayWait() && offers.findBytes(read.id()) == null) {
      CompletableFuture<?> arrival = registry.watchFile(read.id());
      scheduler.waitForResult(arrival, ARRIVAL_TIMEOUT_NANOS, new CancellationToken());
      arrival.cancel(false);
    }
    boolean isPulling = registry.isPulling(read.id());
    if (findBytes(read.id()) instanceof StoredFile bytes
        && read.offset() >= 0
        && read.offset() < bytes.getByteCount()) {
      int length = Math.min(FileRequest.BLOCK_BYTE_COUNT, bytes.getByteCount() - read.offset());
      return Bytes.concat(
          new byte[] {FileRequest.Read.BLOCK}, bytes.copyBytes(read.offset(), length));
    }
    return read.mayWait() && isPulling ? new byte[] {FileRequest.Read.PENDING} : FileCalls.REFUSAL;
  }

  private byte[] verifyFile(HashCode id) {
    if (findBytes(id) instanceof StoredFile bytes) {
      bytes.verifyId();
    }
    return FileCalls.REFUSAL;
  }

  private @Nullable StoredFile findBytes(HashCode id) {
    // An offer ends only after its file is registered.
    return offers.findBytes(id) instanceof StoredFile bytes && bytes.isReadable()
        ? bytes
        : registry.findBytes(id);
  }
}
