package dev.shunter.cluster.state;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import dev.shunter.cluster.UnreadableDataException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Encodes peer messages and stored values as a format version byte followed by CBOR. Unknown fields
 * are ignored, so adding a field needs no new format version.
 */
public final class Codec<T> {
  private static final int FORMAT_VERSION = 1;

  private final ObjectReader reader;
  private final ObjectWriter writer;

  /** Creates a codec for a record, or for a sealed interface of records. */
  public Codec(Class<T> type) {
    // The keys of definitions are field names, and derive from users' and backends' names.
    CBORFactory factory =
        CBORFactory.builder()
            .streamReadConstraints(
                StreamReadConstraints.builder().maxNameLength(Command.MAXIMUM_ENTRY_SIZE).build())
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .build();
    ObjectMapper mapper =
        CBORMapper.builder(factory)
            .addModule(new JavaTimeModule())
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .visibility(PropertyAccessor.GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .build();
    registerRecords(mapper, Command.class);
    registerRecords(mapper, type);
    reader = mapper.readerFor(type);
    writer = mapper.writerFor(type);
  }

  private static void registerRecords(ObjectMapper mapper, Class<?> type) {
    if (!type.isSealed()) {
      mapper.registerSubtypes(type);
      return;
    }
    for (Class<?> subtype : type.getPermittedSubclasses()) {
      registerRecords(mapper, subtype);
    }
  }

  public byte[] encode(T value) {
    var output = new ByteArrayOutputStream(256);
    output.write(FORMAT_VERSION);
    try {
      writer.writeValue(output, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  public T decode(byte[] encoded) throws IOException {
    int formatVersion = encoded.length == 0 ? 0 : encoded[0];
    if (formatVersion != FORMAT_VERSION) {
      throw new UnreadableDataException(
          "format version %d is not supported; this release reads version %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    return reader.readValue(encoded, 1, encoded.length - 1);
  }
}
