package dev.shunter.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.shunter.model.training.Trainer;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaFactTrainingTest {
  /** KA18. Each row has the facts in their order of arrival, and those that the model stores. */
  @ParameterizedTest
  @CsvSource({
    "t/n/text t/n/bigint, t/n/text",
    "t/n/bigint t/n/text, t/n/bigint",
    "t/n/bigint t/n/numeric t/n/float8, t/n/bigint t/n/numeric",
    "t/n/bytea[] t/n/uuid[] t/n/uuid, t/n/bytea[] t/n/uuid[]",
    "zoned:t/n/jsonb t/n/text, zoned:t/n/jsonb",
    "t/n/#1 t/n/null t/n/text t/m/date u/n/date, t/n/#1 t/n/null t/n/text t/m/date u/n/date",
    "names:t/n/1 names:t/n/2 t//delta t//iceberg, names:t/n/1 names:t/n/2 t//delta t//iceberg"
  })
  void storesOnlyTheFirstOfUnrelatedTypes(String offeredFacts, String expectedFacts) {
    List<Observation> observations =
        parseFacts(offeredFacts).stream()
            .map(fact -> Observation.create(0, SchemaFacts.create("shop", List.of(fact))))
            .toList();
    Model model = Model.EMPTY;
    for (Observation observation : observations) {
      model = model.applyDelta(Trainer.trainModel(model, List.of(observation), 0, Formats.NEWEST));
    }

    assertThat(model.schemaFacts().getFacts("shop"))
        .containsExactlyInAnyOrderElementsOf(parseFacts(expectedFacts));
    assertThat(Trainer.trainModel(Model.EMPTY, observations, 0, Formats.NEWEST).schemaFacts())
        .as("the facts of a single round")
        .isEqualTo(model.schemaFacts());
    assertThat(Trainer.trainModel(Model.EMPTY, observations, 0, 3).schemaFacts().getFacts("shop"))
        .as("the facts beside older members, which keep their own")
        .hasSameSizeAs(observations);
  }

  private static List<String> parseFacts(String text) {
    return List.of(text.replace('/', '\0').split(" "));
  }

  /** CORE4: a copy of the union per observation allocates 4 GB, and made every leader stall. */
  @Test
  void unitesTheFactsOfARoundWithoutCopyingThemPerObservation() {
    List<Observation> observations =
        IntStream.range(0, 2000)
            .mapToObj(
                table -> IntStream.range(0, 50).mapToObj(field -> table + "." + field).toList())
            .map(facts -> Observation.create(0, SchemaFacts.create("shop", facts)))
            .toList();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialByteCount = threads.getCurrentThreadAllocatedBytes();

    ModelDelta delta = Trainer.trainModel(Model.EMPTY, observations, 0, Formats.NEWEST);

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialByteCount).isLessThan(100L << 20);
    assertThat(delta.schemaFacts().getFacts("shop")).hasSize(100_000);
  }
}
