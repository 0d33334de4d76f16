package dev.shunter.connector.neo4j;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A buffer with a digest of all its records, by which two runs of a statement are compared. */
final class DigestingBuffer extends ResultBuffer {
  private final MessageDigest hash = createHash();
  private byte @Nullable [] digest;

  DigestingBuffer(@Nullable Consumer<List<?>> streamConsumer) {
    super(streamConsumer);
  }

  @Override
  public void acceptRecord(List<?> values, ByteBuffer encoding) {
    hash.update(encoding.duplicate());
    super.acceptRecord(values, encoding);
  }

  /** Ends the result. */
  byte[] getDigest() {
    if (digest == null) {
      digest = hash.digest();
    }
    return digest;
  }

  DigestingBuffer copyBuffer() {
    DigestingBuffer copy = new DigestingBuffer(null);
    copy.copyRecords(this);
    copy.digest = getDigest();
    return copy;
  }

  private static MessageDigest createHash() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
