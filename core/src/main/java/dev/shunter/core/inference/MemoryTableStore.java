package dev.shunter.core.inference;

import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/** The store of a connector that runs outside a cluster, as in {@code check-config}. */
public class MemoryTableStore implements InferredTableStore {
  private volatile Map<String, InferredTable> tables;

  public MemoryTableStore() {
    this(Map.of());
  }

  public MemoryTableStore(Map<String, InferredTable> initialTables) {
    tables = initialTables;
  }

  @Override
  public Map<String, InferredTable> getTables() {
    return tables;
  }

  @Override
  public synchronized void updateTables(Map<String, UnaryOperator<InferredTable>> updates) {
    Map<String, InferredTable> next = new HashMap<>(tables);
    updates.forEach(
        (name, update) ->
            next.put(name, update.apply(next.getOrDefault(name, InferredTable.EMPTY))));
    next.values().removeIf(InferredTable.EMPTY::equals);
    tables = Map.copyOf(next);
  }
}
