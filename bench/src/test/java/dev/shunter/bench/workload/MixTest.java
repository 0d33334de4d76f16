package dev.shunter.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MixTest {
  private static final String LOOKUPS =
      """
      -- A comment.

      -- name: first
      -- weight: 1.5
      SELECT 'Zürich'
      FROM sales.orders;

      -- name: second
      -- weight: 2
      SELECT 2;
      """;

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void readsAFileAsWindowsSavesIt(String charsetName) throws IOException {
    Files.writeString(
        directory.resolve("lookups.sql"),
        "\ufeff" + LOOKUPS.replace("2;\n", "2").replace("\n", " \r\n"),
        Charset.forName(charsetName));
    Map<Template, Double> weights = Mix.readMix(directory.toString()).weights();
    assertThat(weights.keySet())
        .extracting(Template::getText)
        .containsExactly("SELECT 'Zürich'\nFROM sales.orders", "SELECT 2");
    assertThat(weights.values()).containsExactly(1.5, 2.0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "orders; | orders | lookups.sql:5: the statement does not end with a semicolon",
        "1.5 | 1,5 | lookups.sql:5: weight must be a number",
        "weight: 2 | share: 2 | lookups.sql:10: expected a line \"-- weight: VALUE\"",
        "second | first | lookups.sql:10: another template is named first"
      })
  void namesTheLineOfAMistake(String original, String replacement, String expectedMessage)
      throws IOException {
    Files.writeString(directory.resolve("lookups.sql"), LOOKUPS.replace(original, replacement));
    assertThatThrownBy(() -> Mix.readMix(directory.toString()))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesAFileThatItWouldNotRead() throws IOException {
    Files.writeString(directory.resolve("lookup.sql"), LOOKUPS);
    assertThatThrownBy(() -> Mix.readMix(directory.toString()))
        .hasMessageContaining("lookup.sql: the files of a mix are");
  }

  @Test
  void drawsEachShapeOfNestedAlternativesOnce() {
    var generator = new ShapeGenerator(new SplittableRandom(1));
    var template =
        new Template("t", QueryClass.GENERATED, "{{a ;; b{{ 1 ;; {hub.id}}}}} x{{ ;; y }}");
    assertThat(Stream.generate(() -> generator.drawShape(template).getText()).limit(6))
        .containsExactlyInAnyOrder("a x", "a xy", "b1 x", "b1 xy", "b{hub.id} x", "b{hub.id} xy");
  }
}
