package dev.shunter.server.backend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.InferredSchema.ColumnSearch;
import dev.shunter.model.Formats;
import dev.shunter.model.Model;
import dev.shunter.model.Observation;
import dev.shunter.model.SchemaFacts;
import dev.shunter.model.training.Trainer;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import org.junit.jupiter.api.Test;

/** The exchange of one planner's facts with a model that trains each offer at once. */
final class SchemaReplicaTest {
  private static final class TrainingStore implements SchemaFactStore {
    private Model model = Model.EMPTY;

    @Override
    public boolean isCurrent() {
      return true;
    }

    @Override
    public SortedSet<String> getFacts(String backend) {
      return model.schemaFacts().getFacts(backend);
    }

    @Override
    public void offerFacts(String backend, List<String> facts) {
      Observation observation = Observation.create(0, SchemaFacts.create(backend, facts));
      model = model.applyDelta(Trainer.trainModel(model, List.of(observation), 0, Formats.NEWEST));
    }

    @Override
    public void offerRemovals(String backend, List<String> prefixes) {}
  }

  /** KA18. Another planner's type arrives between the loading of the facts and their storing. */
  @Test
  void replacesATypeThatTheModelContradicts() throws Exception {
    var unusedSearch =
        (ColumnSearch)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ColumnSearch.class},
                (_, _, _) -> null);
    InferredSchema schema = new InferredSchema(unusedSearch);
    TrainingStore store = new TrainingStore();
    SchemaReplica replica = new SchemaReplica("store", schema, store);
    replica.loadFacts();
    schema.addAttribute("items", "n", "text");
    store.offerFacts("store", List.of("items\0n\0bigint"));

    assertThat(replica.storeFacts()).as("the derived columns may be served").isFalse();

    replica.loadFacts();
    assertThat(replica.storeFacts()).isTrue();
    assertThat(schema.getAttributes("items")).containsEntry("n", Set.of("bigint"));
  }
}
