package dev.shunter.server.account;

import dev.shunter.cluster.storage.DurableFiles;
import dev.shunter.server.peer.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An immutable value on disk. A failed read or write is only logged. Not thread-safe. */
final class JsonFile<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(JsonFile.class);

  private final Path file;
  private T value;

  JsonFile(Path file, Class<T> type, T defaultValue) {
    this.file = file;
    value = defaultValue;
    try {
      if (Files.exists(file)) {
        value = Json.decodeValue(Files.readAllBytes(file), type);
      }
    } catch (IOException | UncheckedIOException exception) {
      LOGGER.warn("Cannot read {}: {}", file, exception.getMessage());
    }
  }

  T getValue() {
    return value;
  }

  void writeValue(T next) {
    try {
      if (!next.equals(value)) {
        DurableFiles.writeFile(file, ByteBuffer.wrap(Json.encodeValue(next)));
        value = next;
      }
    } catch (IOException exception) {
      LOGGER.warn("Cannot write {}: {}", file, exception.getMessage());
    }
  }
}
