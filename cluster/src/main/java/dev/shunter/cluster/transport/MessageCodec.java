package dev.shunter.cluster.transport;

import dev.shunter.cluster.protocol.Message;
import dev.shunter.cluster.protocol.Message.Acknowledgement;
import dev.shunter.cluster.protocol.Message.Append;
import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.Codec;
import dev.shunter.cluster.state.RecordBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes peer messages. The two messages of every commit have fixed layouts, whose first byte
 * differs from {@link Codec}'s format version.
 */
final class MessageCodec {
  private static final Codec<Message> CODEC = new Codec<>(Message.class);
  private static final byte APPEND_TAG = -1;
  private static final byte ACKNOWLEDGEMENT_TAG = -2;

  private MessageCodec() {}

  static byte[] encodeMessage(Message message, boolean allowsFixedLayout) {
    return switch (message) {
      case Append append when allowsFixedLayout -> encodeAppend(append);
      case Acknowledgement acknowledgement when allowsFixedLayout ->
          ByteBuffer.allocate(1 + 4 * Long.BYTES)
              .put(ACKNOWLEDGEMENT_TAG)
              .putLong(acknowledgement.stream())
              .putLong(acknowledgement.epoch())
              .putLong(acknowledgement.round())
              .putLong(acknowledgement.floor())
              .array();
      default -> CODEC.encode(message);
    };
  }

  static Message decodeMessage(byte[] encoded) throws IOException {
    ByteBuffer input = ByteBuffer.wrap(encoded);
    return switch (input.get()) {
      case APPEND_TAG ->
          new Append(input.getLong(), input.getLong(), input.getLong(), readBatch(input));
      case ACKNOWLEDGEMENT_TAG ->
          new Acknowledgement(input.getLong(), input.getLong(), input.getLong(), input.getLong());
      default -> CODEC.decode(encoded);
    };
  }

  private static byte[] encodeAppend(Append append) {
    RecordBatch batch = append.batch();
    int overheadByteCount = 1 + 5 * Long.BYTES + (1 + batch.records().size()) * Integer.BYTES;
    ByteBuffer output =
        ByteBuffer.allocate(Math.toIntExact(overheadByteCount + batch.getByteCount()))
            .put(APPEND_TAG)
            .putLong(append.epoch())
            .putLong(append.round())
            .putLong(append.version())
            .putLong(batch.id().stream())
            .putLong(batch.id().sequence())
            .putInt(batch.statementCount());
    for (byte[] record : batch.records()) {
      output.putInt(record.length).put(record);
    }
    return output.array();
  }

  private static RecordBatch readBatch(ByteBuffer input) {
    BatchId id = new BatchId(input.getLong(), input.getLong());
    int statementCount = input.getInt();
    List<byte[]> records = new ArrayList<>();
    while (input.hasRemaining()) {
      int length = input.getInt();
      int start = input.position();
      input.position(start + length);
      records.add(Arrays.copyOfRange(input.array(), start, input.position()));
    }
    return new RecordBatch(id, statementCount, records);
  }
}
