package dev.shunter.core.connector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.type.Type;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class ValueDigestTest {
  private record Name(String schema, String table) {
    @Override
    public String toString() {
      return table;
    }
  }

  @Test
  void isEqualForEqualValues() {
    assertThat(ValueDigest.computeDigest(new LinkedHashSet<>(List.of("a", "b"))))
        .isEqualTo(ValueDigest.computeDigest(new LinkedHashSet<>(List.of("b", "a"))));
    assertThat(ValueDigest.computeDigest(List.of(createEnum("a", "b"), new byte[] {1})))
        .isEqualTo(ValueDigest.computeDigest(Arrays.asList(createEnum("a", "b"), new byte[] {1})));
  }

  @Test
  void differsForDifferentValues() {
    List<Object> values =
        Arrays.asList(
            null,
            "",
            "1",
            1L,
            1.0,
            List.of(),
            Set.of(),
            List.of("a", "b"),
            List.of("b", "a"),
            List.of("ab"),
            List.of(List.of("a"), "b"),
            Map.of("a", "b"),
            Map.of("b", "a"),
            Optional.of(1L),
            new Name("a", "t"),
            new Name("b", "t"),
            ByteBuffer.wrap(new byte[] {1}),
            ByteBuffer.wrap(new byte[] {2}),
            createEnum("a", "b"),
            createEnum("b", "a"));
    assertThat(values.stream().map(ValueDigest::computeDigest)).doesNotHaveDuplicates();
  }

  private static Type createEnum(String... labels) {
    return Type.createEnum("state", List.of(labels), List.of());
  }
}
