package dev.shunter.server.store;

import dev.shunter.cluster.DefinitionStore;
import dev.shunter.cluster.Definitions;
import dev.shunter.cluster.Protocol;
import java.util.Map;

/** Definitions without a cluster. Several stores over one instance act like several planners. */
public final class InMemoryDefinitionStore implements DefinitionStore {
  public volatile Protocol protocol = Protocol.getNewest();
  private volatile Definitions definitions = Definitions.EMPTY;

  @Override
  public Definitions getDefinitions() {
    return definitions;
  }

  @Override
  public boolean supportsProtocol(Protocol required) {
    return protocol.getNumber() >= required.getNumber();
  }

  @Override
  public synchronized boolean changeDefinitions(long baseRevision, Map<String, byte[]> changes) {
    if (baseRevision != definitions.getRevision()) {
      return false;
    }
    definitions = definitions.applyChanges(baseRevision + 1, changes);
    return true;
  }
}
