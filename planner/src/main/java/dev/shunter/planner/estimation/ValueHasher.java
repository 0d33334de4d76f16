package dev.shunter.planner.estimation;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.shunter.core.number.NonFiniteNumerics;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hashes users' values with the cluster's secret, so that the model never reveals them. */
public final class ValueHasher {
  private final HashFunction function;

  /** Uses the first 16 bytes of {@code key}. */
  public ValueHasher(byte[] key) {
    ByteBuffer words = ByteBuffer.wrap(key);
    function = Hashing.sipHash24(words.getLong(), words.getLong());
  }

  /** Hashes a boxed value. An array hashes like the set of its elements. */
  public long hashValue(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case Long number -> function.hashLong(number).asLong();
      case byte[] bytes -> function.hashBytes(bytes).asLong();
      // The decimal text of NaN's representation has 131,000 digits.
      case BigDecimal number when !NonFiniteNumerics.isFinite(number) ->
          hashValue(NonFiniteNumerics.toDouble(number));
      case BigDecimal number -> hashValue(number.stripTrailingZeros().toString());
      case List<?> elements -> elements.stream().mapToLong(this::hashValue).sum();
      default -> function.hashUnencodedChars(value.toString()).asLong();
    };
  }
}
