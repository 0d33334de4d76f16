package dev.shunter.core.connector;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lets planners compare values that they cannot send to each other. */
public final class ValueDigest {
  private ValueDigest() {}

  /**
   * Returns 128 bits of the SHA-256 of {@code value}, which are the same in every process. Records,
   * collections and maps are traversed. Any other object must have a {@link Object#toString} that
   * identifies it.
   */
  public static UUID computeDigest(@Nullable Object value) {
    return switch (value) {
      case null -> hashText("null", "");
      case byte[] bytes -> hashText("bytes", HexFormat.of().formatHex(bytes));
      case ByteBuffer buffer -> {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(buffer.position(), bytes);
        yield computeDigest(bytes);
      }
      case Optional<?> optional -> computeDigest(optional.stream().toList());
      case Map<?, ?> map -> computeDigest(map.entrySet());
      case Map.Entry<?, ?> entry ->
          hashDigests(
              "entry", Stream.of(entry.getKey(), entry.getValue()).map(ValueDigest::computeDigest));
      case Set<?> set -> hashDigests("set", streamDigests(set).sorted());
      case Collection<?> elements -> hashDigests("list", streamDigests(elements));
      case Record record ->
          hashDigests(record.getClass().getName(), streamDigests(listComponents(record)));
      case Enum<?> constant -> hashText(constant.getDeclaringClass().getName(), constant.name());
      default -> hashText(value.getClass().getName(), value.toString());
    };
  }

  private static Stream<UUID> streamDigests(Collection<?> values) {
    return values.stream().map(ValueDigest::computeDigest);
  }

  private static List<@Nullable Object> listComponents(Record record) {
    List<@Nullable Object> values = new ArrayList<>();
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      Method accessor = component.getAccessor();
      accessor.setAccessible(true);
      try {
        values.add(accessor.invoke(record));
      } catch (ReflectiveOperationException exception) {
        throw new IllegalStateException("cannot read " + component, exception);
      }
    }
    return values;
  }

  private static UUID hashDigests(String typeName, Stream<UUID> digests) {
    StringBuilder text = new StringBuilder();
    digests.forEachOrdered(text::append);
    return hashText(typeName, text.toString());
  }

  private static UUID hashText(String typeName, String text) {
    try {
      ByteBuffer hash =
          ByteBuffer.wrap(
              MessageDigest.getInstance("SHA-256").digest((typeName + " " + text).getBytes(UTF_8)));
      return new UUID(hash.getLong(), hash.getLong());
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
