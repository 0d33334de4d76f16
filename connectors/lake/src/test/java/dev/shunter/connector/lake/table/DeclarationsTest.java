package dev.shunter.connector.lake.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Proposed declarations of names with characters that the configuration interprets. */
class DeclarationsTest {
  /** A job that fails to expand a variable writes such names. */
  @Test
  void escapesTheSyntaxOfSecretsInValues() {
    assertThat(
            new Declarations()
                .addPatterns("t_${region}", "t/${region}/", List.of("orders_${day}.parquet")))
        .hasToString(
            """
            tables: {"t_${region}": {path: "t/$${region}/", files: ["orders_$${day}.parquet"]}}\
            """);
  }

  /** A pattern has no escape character, so the two files' proposed tables overlap. */
  @Test
  @KnownBug(id = "FILE1700", symptom = "north-east")
  void quotesANameSoThatItMatchesNoOther() {
    assertThat("north-east")
        .doesNotMatch(FilePatterns.compilePatterns(List.of(FilePatterns.quoteText("north#east"))));
  }
}
