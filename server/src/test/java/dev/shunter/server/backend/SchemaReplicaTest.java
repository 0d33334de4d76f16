package dev.shunter.server.backend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.InferredSchema.ColumnSearch;
import dev.shunter.model.Formats;
import dev.shunter.model.Model;
import dev.shunter.model.Observation;
import dev.shunter.model.SchemaFacts;
import dev.shunter.model.training.Trainer;
import dev.shunter.testing.KnownBug;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The exchange of one planner's facts with a model that trains each offer at once, or stalls. */
final class SchemaReplicaTest {
  private static final class TrainingStore implements SchemaFactStore {
    private Model model = Model.EMPTY;
    private boolean hasMajority = true;
    private boolean isStalled;

    @Override
    public boolean isCurrent() {
      return hasMajority;
    }

    @Override
    public SortedSet<String> getFacts(String backend) {
      return model.schemaFacts().getFacts(backend);
    }

    @Override
    public void offerFacts(String backend, List<String> facts) {
      if (isStalled) {
        return;
      }
      Observation observation = Observation.create(0, SchemaFacts.create(backend, facts));
      model = model.applyDelta(Trainer.trainModel(model, List.of(observation), 0, Formats.NEWEST));
    }

    @Override
    public void offerRemovals(String backend, List<String> prefixes) {}
  }

  /** KA18. Another planner's type arrives between the loading of the facts and their storing. */
  @Test
  void replacesATypeThatTheModelContradicts() throws Exception {
    InferredSchema schema = createSchema();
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

  /** Another planner's type is trained first, after a stall or before this planner's majority. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @KnownBug(id = "KA18", symptom = "the served type is the stored one")
  void servesOnlyTheTypeThatTheModelStores(boolean hasMajority) throws Exception {
    InferredSchema schema = createSchema();
    TrainingStore store = new TrainingStore();
    store.hasMajority = hasMajority;
    store.isStalled = true;
    SchemaReplica replica = new SchemaReplica("store", schema, store);
    replica.loadFacts();
    schema.addAttribute("items", "n", "text");
    Set<String> servedFacts = replica.storeFacts() ? schema.getFacts() : Set.of();

    store.hasMajority = true;
    store.isStalled = false;
    store.offerFacts("store", List.of("items\0n\0bigint"));
    replica.loadFacts();

    assertThat(servedFacts).as("the served type is the stored one").isSubsetOf(schema.getFacts());
  }

  private static InferredSchema createSchema() {
    return new InferredSchema(
        (ColumnSearch)
            Proxy.newProxyInstance(
                SchemaReplicaTest.class.getClassLoader(),
                new Class<?>[] {ColumnSearch.class},
                (_, _, _) -> null));
  }
}
