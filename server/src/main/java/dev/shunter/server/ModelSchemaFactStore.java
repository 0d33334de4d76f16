package dev.shunter.server;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.model.Model;
import dev.shunter.model.Observation;
import dev.shunter.model.SchemaFacts;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.server.backend.SchemaFactStore;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the facts of inferred schemas in the model, by logging them as observations. */
record ModelSchemaFactStore(ClusterNode<Model> cluster) implements SchemaFactStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ModelSchemaFactStore.class);

  /** Keeps a record below 64 kB at three bytes per character. */
  private static final int MAXIMUM_CHARACTER_COUNT = 16_000;

  @Override
  public boolean isCurrent() {
    return cluster.isReady();
  }

  @Override
  public SortedSet<String> getFacts(String backend) {
    return cluster.getCurrentModel().model().schemaFacts().getFacts(backend);
  }

  @Override
  public void offerFacts(String backend, List<String> facts) {
    int capacity = SchemaFacts.MAXIMUM_FACT_COUNT - getFacts(backend).size();
    if (facts.size() > capacity) {
      LOGGER.warn(
          "Backend {} has more inferred columns than the cluster can store; declare or exclude some tables",
          backend);
    }
    appendTexts(backend, facts.stream().limit(capacity).toList());
  }

  @Override
  public void offerRemovals(String backend, List<String> prefixes) {
    if (cluster.getWriteFormat() >= SchemaFacts.REMOVAL_FORMAT) {
      appendTexts(backend, prefixes.stream().map(SchemaFacts::formatRemoval).toList());
    }
  }

  private void appendTexts(String backend, List<String> facts) {
    List<String> batch = new ArrayList<>();
    int characterCount = 0;
    for (String fact : facts) {
      if (characterCount + fact.length() > MAXIMUM_CHARACTER_COUNT) {
        appendBatch(backend, batch);
        batch.clear();
        characterCount = 0;
      }
      if (fact.length() <= MAXIMUM_CHARACTER_COUNT) {
        batch.add(fact);
        characterCount += fact.length();
      }
    }
    appendBatch(backend, batch);
  }

  private void appendBatch(String backend, List<String> facts) {
    if (!facts.isEmpty()) {
      Observation observation =
          Observation.create(System.currentTimeMillis(), SchemaFacts.create(backend, facts));
      cluster.appendAsync(
          ObservationCodec.encodeObservation(observation, cluster.getWriteFormat()));
    }
  }
}
