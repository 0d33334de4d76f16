package dev.shunter.peers;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.deser.std.FromStringDeserializer;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.shunter.pgwire.ScramVerifier;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The JSON form of records in peer messages, the query archive and the console. */
public final class Json {
  /** Ignores unknown properties, so that a later release can add some. */
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setAnnotationIntrospector(new SealedTypeIntrospector())
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .registerModule(createTextModule(Instant.class, Instant::toString, Instant::parse))
          .registerModule(createTextModule(Duration.class, Duration::toString, Duration::parse))
          .registerModule(
              createTextModule(ScramVerifier.class, ScramVerifier::format, ScramVerifier::parse));

  /** Finds the subtypes of a sealed type, for its {@code JsonTypeInfo}. */
  private static final class SealedTypeIntrospector extends JacksonAnnotationIntrospector {
    @Override
    public List<NamedType> findSubtypes(Annotated type) {
      return type.getRawType().isSealed()
          ? Stream.of(type.getRawType().getPermittedSubclasses()).map(NamedType::new).toList()
          : super.findSubtypes(type);
    }
  }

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

  private static <T> SimpleModule createTextModule(
      Class<T> type, Function<T, String> formatter, Function<String, T> parser) {
    return new SimpleModule(type.getName())
        .addSerializer(
            type,
            new JsonSerializer<T>() {
              @Override
              public void serialize(T value, JsonGenerator output, SerializerProvider provider)
                  throws IOException {
                output.writeString(formatter.apply(value));
              }
            })
        .addDeserializer(
            type,
            new FromStringDeserializer<T>(type) {
              @Override
              protected T _deserialize(String text, DeserializationContext context) {
                return parser.apply(text);
              }
            });
  }
}
