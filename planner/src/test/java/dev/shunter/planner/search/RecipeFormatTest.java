package dev.shunter.planner.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecipeFormatTest {
  /** Release 38670cd3 decodes any trailing byte of format 2 as form 1. */
  @ParameterizedTest
  @CsvSource({"0,2", "1,2", "2,3", "3,3", "4,3", "8,3", "128,3", "255,3"})
  void encodesOnlyReleasedFormsInFormatTwo(int formNumber, byte expectedVersion) {
    Placement placement = new Placement(List.of(), formNumber);
    assertThat(placement.encodeRecipe()).startsWith(expectedVersion);
    assertThat(Placement.decodeRecipe(placement.encodeRecipe())).isEqualTo(placement);
  }
}
