package dev.shunter.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.shunter.model.training.Trainer;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchemaFactTrainingTest {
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
