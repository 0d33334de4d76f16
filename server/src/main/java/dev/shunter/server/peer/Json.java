package dev.shunter.server.peer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.deser.std.FromStringDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;

/** The JSON form of records in peer messages, the query archive and the console. */
public final class Json {
  /** Ignores unknown properties, so that a later release can add some. */
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .registerModule(
              new SimpleModule()
                  .addSerializer(Instant.class, ToStringSerializer.instance)
                  .addDeserializer(
                      Instant.class,
                      new FromStringDeserializer<Instant>(Instant.class) {
                        @Override
                        protected Instant _deserialize(
                            String text, DeserializationContext context) {
                          return Instant.parse(text);
                        }
                      }));

  private Json() {}

  public static byte[] encodeValue(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Writes {@code elements} as an array, one at a time, and leaves {@code output} open. */
  public static void writeArray(Iterable<?> elements, OutputStream output) throws IOException {
    MAPPER
        .writer()
        .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
        .without(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
        .writeValuesAsArray(output)
        .writeAll(elements)
        .close();
  }

  /** Returns the elements of an array, which are decoded on demand. */
  public static <T> MappingIterator<T> readArray(InputStream input, Class<?> elementType)
      throws IOException {
    return MAPPER.readerFor(elementType).readValues(input);
  }

  public static <T> T decodeValue(byte[] bytes, Class<T> type) {
    try {
      return MAPPER.readValue(bytes, type);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
