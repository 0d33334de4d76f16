package dev.shunter.sandbox.data;

import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The backends of a sandbox, in order, and their tables. */
public record DatasetSchema(Map<String, BackendKind> backends, List<TableDefinition> tables) {
  private static final int MAXIMUM_INSTANCE_COUNT = 100;

  /** Returns Selwick Freight's schema. */
  public static DatasetSchema loadFreight() {
    return parse(LocalFiles.readResource("/freight/schema.sql"));
  }

  /** Parses DDL whose comments give the physical design, as docs/sandbox.md describes. */
  public static DatasetSchema parse(String text) {
    return SchemaParser.parseSchema(text);
  }

  public BackendKind getKind(String backend) {
    BackendKind kind = backends.get(backend);
    if (kind == null) {
      throw new SandboxException(
          "unknown backend \""
              + backend
              + "\"; the backends are "
              + String.join(", ", backends.keySet()));
    }
    return kind;
  }

  public TableDefinition getTable(String qualifiedName) {
    return tables.stream()
        .filter(table -> table.getQualifiedName().equals(qualifiedName))
        .findFirst()
        .orElseThrow(() -> new SandboxException("unknown table \"" + qualifiedName + "\""));
  }

  /** Returns only the named backends and their tables. */
  public DatasetSchema selectBackends(Collection<String> names) {
    names.forEach(this::getKind);
    Map<String, BackendKind> selected = new LinkedHashMap<>(backends);
    selected.keySet().retainAll(names);
    return new DatasetSchema(
        selected, tables.stream().filter(table -> names.contains(table.backend())).toList());
  }

  /** Serves a backend's tables from another kind of store. Queries need no change. */
  public DatasetSchema withKind(String backend, BackendKind kind) {
    Map<String, BackendKind> changed = new LinkedHashMap<>(backends);
    changed.put(backend, kind);
    return new DatasetSchema(changed, tables);
  }

  /** Adds copies of every backend, named NAME_2 to NAME_{@code instanceCount}. */
  public DatasetSchema replicateBackends(int instanceCount) {
    if (instanceCount < 1 || instanceCount > MAXIMUM_INSTANCE_COUNT) {
      throw new SandboxException(
          "the instance count must be between 1 and 100, but is " + instanceCount);
    }
    Map<String, BackendKind> allBackends = new LinkedHashMap<>(backends);
    List<TableDefinition> allTables = new ArrayList<>(tables);
    for (int instance = 2; instance <= instanceCount; instance++) {
      String suffix = "_" + instance;
      backends.forEach((name, kind) -> allBackends.put(name + suffix, kind));
      tables.forEach(table -> allTables.add(table.withBackend(table.backend() + suffix)));
    }
    return new DatasetSchema(allBackends, allTables);
  }

  /** Moves a table to another backend, under whose name queries then find it. */
  public DatasetSchema moveTable(String qualifiedName, String backend) {
    getKind(backend);
    TableDefinition moved = getTable(qualifiedName);
    return new DatasetSchema(
        backends,
        tables.stream()
            .map(table -> table.equals(moved) ? table.withBackend(backend) : table)
            .toList());
  }
}
