package dev.shunter.connector.neo4j.bolt;

import static java.util.Objects.requireNonNull;

import dev.shunter.core.concurrent.WorkMeter;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decodes Bolt messages into null, Boolean, Long, Double, String, byte[], List, Map and {@link
 * Structure} values.
 */
final class PackStreamReader {
  private static final int BUFFER_BYTE_COUNT = 32 << 10;
  private static final int MAXIMUM_MESSAGE_BYTE_COUNT = 1 << 29;
  private static final int MAXIMUM_RETAINED_BYTE_COUNT = 256 << 10;
  private static final long DECODED_SIZE_FACTOR = 6;

  /** The plan of a native query has two levels for each operator. */
  private static final int MAXIMUM_DEPTH = 512;

  private static final int MINIMUM_TINY_INTEGER = -16;

  private final DataInputStream input;
  private ByteBuffer message = ByteBuffer.allocate(1024);

  PackStreamReader(InputStream stream) {
    input = new DataInputStream(new BufferedInputStream(stream, BUFFER_BYTE_COUNT));
  }

  /** Decodes the first {@code valueCount} values of {@code bytes}, which are no Bolt message. */
  static List<@Nullable Object> decodeValues(byte[] bytes, int valueCount)
      throws ProtocolException {
    PackStreamReader reader = new PackStreamReader(InputStream.nullInputStream());
    reader.message = ByteBuffer.wrap(bytes);
    return reader.readList(valueCount, 0);
  }

  Structure readMessage() throws IOException {
    byte[] bytes = message.capacity() > MAXIMUM_RETAINED_BYTE_COUNT ? new byte[0] : message.array();
    int size = 0;
    // An empty chunk ends a message; between messages it only keeps the connection alive.
    for (int chunkSize = input.readUnsignedShort();
        chunkSize > 0 || size == 0;
        chunkSize = input.readUnsignedShort()) {
      if (size + chunkSize > MAXIMUM_MESSAGE_BYTE_COUNT) {
        throw new ProtocolException("a Bolt message exceeds 512 MiB");
      }
      if (size + chunkSize > bytes.length) {
        WorkMeter.requireTemporaryBytes(DECODED_SIZE_FACTOR * size);
        bytes = Arrays.copyOf(bytes, 2 * (size + chunkSize));
      }
      input.readFully(bytes, size, chunkSize);
      size += chunkSize;
    }
    message = ByteBuffer.wrap(bytes, 0, size);
    try {
      return (Structure) requireNonNull(readValue(0));
    } catch (BufferUnderflowException | ClassCastException exception) {
      throw new ProtocolException("malformed Bolt message: " + exception);
    }
  }

  /** Returns the bytes of the latest message, which the next one overwrites. */
  ByteBuffer getEncodedMessage() {
    return message.rewind();
  }

  private @Nullable Object readValue(int depth) throws ProtocolException {
    byte signedMarker = message.get();
    if (signedMarker >= MINIMUM_TINY_INTEGER) {
      return (long) signedMarker;
    }
    if (depth > MAXIMUM_DEPTH) {
      throw new ProtocolException("a Bolt value is nested too deeply");
    }
    int marker = signedMarker & 0xFF;
    int tinySize = marker & 0x0F;
    return switch (marker < 0xC0 ? marker & 0xF0 : marker) {
      case 0x80 -> readString(tinySize);
      case 0x90 -> readList(tinySize, depth);
      case 0xA0 -> readMap(tinySize, depth);
      case 0xB0 -> new Structure(message.get(), readList(tinySize, depth));
      case 0xC0 -> null;
      case 0xC1 -> Double.valueOf(message.getDouble());
      case 0xC2 -> Boolean.FALSE;
      case 0xC3 -> Boolean.TRUE;
      case 0xC8 -> Long.valueOf(message.get());
      case 0xC9 -> Long.valueOf(message.getShort());
      case 0xCA -> Long.valueOf(message.getInt());
      case 0xCB -> Long.valueOf(message.getLong());
      case 0xCC, 0xCD, 0xCE -> readBytes(readSize(marker));
      case 0xD0, 0xD1, 0xD2 -> readString(readSize(marker));
      case 0xD4, 0xD5, 0xD6 -> readList(readSize(marker), depth);
      case 0xD8, 0xD9, 0xDA -> readMap(readSize(marker), depth);
      default -> throw new ProtocolException("unknown PackStream marker " + marker);
    };
  }

  /** The low two bits of a marker select a size of one, two or four bytes. */
  private int readSize(int marker) {
    return switch (marker & 3) {
      case 0 -> message.get() & 0xFF;
      case 1 -> message.getShort() & 0xFFFF;
      default -> message.getInt();
    };
  }

  private byte[] readBytes(int size) {
    byte[] bytes = new byte[checkSize(size)];
    message.get(bytes);
    return bytes;
  }

  private String readString(int size) {
    String text =
        new String(message.array(), message.position(), checkSize(size), StandardCharsets.UTF_8);
    message.position(message.position() + size);
    return text;
  }

  private List<@Nullable Object> readList(int size, int depth) throws ProtocolException {
    List<@Nullable Object> elements = new ArrayList<>(checkSize(size));
    for (int index = 0; index < size; index++) {
      elements.add(readValue(depth + 1));
    }
    return elements;
  }

  private Map<String, @Nullable Object> readMap(int size, int depth) throws ProtocolException {
    Map<String, @Nullable Object> entries = new HashMap<>();
    for (int index = 0; index < size; index++) {
      entries.put((String) readValue(depth + 1), readValue(depth + 1));
    }
    return entries;
  }

  private int checkSize(int size) {
    if (size < 0 || size > message.remaining()) {
      throw new BufferUnderflowException();
    }
    return size;
  }
}
