package dev.shunter.segments.transfer;

import static dev.shunter.segments.transfer.FileRequest.BLOCK_BYTE_COUNT;

import com.google.common.hash.HashCode;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.segments.file.FileOutput;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.file.StoredFile;
import dev.shunter.segments.table.TaskScheduler;
import dev.shunter.segments.transfer.FileSources.Source;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to get a file from peers. It has at most two blocks in flight, which bounds what
 * transfers can queue in front of other traffic.
 *
 * @param isNeeded ends the attempt when it turns false
 */
record FilePull(
    FileCalls calls,
    TaskScheduler scheduler,
    FileStorage storage,
    HashCode id,
    int byteCount,
    BooleanSupplier isNeeded) {
  private static final Logger LOGGER = LoggerFactory.getLogger(FilePull.class);
  private static final long BLOCK_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long PENDING_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  /**
   * Blocks, and returns the verified bytes, or null if no source has sent them.
   *
   * @throws dev.shunter.core.error.SqlException 53100 if the disk cannot take them
   */
  @Nullable StoredFile pullFile(List<Source> sources, boolean isOnDisk) {
    for (Source source : sources) {
      if (isNeeded.getAsBoolean()
          && readFirstBlock(source) instanceof byte[] block
          && (isOnDisk ? pullToDisk(source, block) : pullToHeap(source, block))
              instanceof StoredFile file) {
        if (file.getId().equals(id)) {
          return file;
        }
        file.deleteFile();
        LOGGER.warn("{} has sent wrong bytes for the file {} of a copy", source.peer(), id);
        var _ = calls.callPeer(source.peer(), new FileRequest.Verify(id).encodeRequest());
      }
    }
    return null;
  }

  private @Nullable StoredFile pullToDisk(Source source, byte[] firstBlock) {
    try (FileOutput output = storage.createOutput()) {
      output.reserveDiskBytes(byteCount);
      return readBlocks(source, firstBlock, output::writeBytes) ? output.finishFile() : null;
    }
  }

  private @Nullable StoredFile pullToHeap(Source source, byte[] firstBlock) {
    ByteBuffer bytes = ByteBuffer.allocate(byteCount);
    return readBlocks(source, firstBlock, bytes::put) ? StoredFile.wrapBytes(bytes.array()) : null;
  }

  private byte @Nullable [] readFirstBlock(Source source) {
    long startNanos = scheduler.getNanos();
    byte[] response;
    do {
      response = waitForResponse(requestBlock(source, 0));
    } while (response.length > 0
        && response[0] == FileRequest.Read.PENDING
        && isNeeded.getAsBoolean()
        && scheduler.getNanos() - startNanos < PENDING_TIMEOUT_NANOS);
    return findBlock(response, 0);
  }

  private boolean readBlocks(Source source, byte[] firstBlock, Consumer<byte[]> sink) {
    CompletableFuture<byte[]> next = requestBlock(source, BLOCK_BYTE_COUNT);
    sink.accept(firstBlock);
    for (int offset = BLOCK_BYTE_COUNT; offset < byteCount; offset += BLOCK_BYTE_COUNT) {
      CompletableFuture<byte[]> current = next;
      next = requestBlock(source, offset + BLOCK_BYTE_COUNT);
      if (!(findBlock(waitForResponse(current), offset) instanceof byte[] block)) {
        return false;
      }
      sink.accept(block);
    }
    return true;
  }

  private CompletableFuture<byte[]> requestBlock(Source source, int offset) {
    return offset < byteCount && isNeeded.getAsBoolean()
        ? calls.callPeer(
            source.peer(),
            new FileRequest.Read(id, offset, offset == 0 && source.mayWait()).encodeRequest())
        : CompletableFuture.completedFuture(FileCalls.REFUSAL);
  }

  private byte[] waitForResponse(CompletableFuture<byte[]> response) {
    return scheduler.waitForResult(response, BLOCK_TIMEOUT_NANOS, new CancellationToken())
        ? response.join()
        : FileCalls.REFUSAL;
  }

  private byte @Nullable [] findBlock(byte[] response, int offset) {
    return response.length == 1 + Math.min(BLOCK_BYTE_COUNT, byteCount - offset)
        ? Arrays.copyOfRange(response, 1, response.length)
        : null;
  }
}
