package dev.shunter.core.function;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class OverloadsTest {
  /** The functions of citext do this. So many nested keys include two of one hash bucket. */
  @Test
  void allowsAFactoryToResolveAnotherFunction() {
    int depth = 100;
    Overloads<String> overloads = new Overloads<>();
    overloads.add(Signature.parseAll("f0() text").getFirst(), _ -> "");
    for (int index = 1; index <= depth; index++) {
      String innerName = "f" + (index - 1);
      overloads.add(
          Signature.parseAll("f" + index + "() text").getFirst(),
          _ -> overloads.resolve(innerName, List.of()).function() + "x");
    }
    assertThat(overloads.resolve("f" + depth, List.of()).function()).hasSize(depth);
  }
}
