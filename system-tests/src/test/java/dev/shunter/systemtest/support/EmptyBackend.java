package dev.shunter.systemtest.support;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.DatasetSchema;
import java.util.List;
import java.util.Map;

/** A sandbox with one real engine, no tables and no planner. */
public final class EmptyBackend {
  public static final String NAME = "store";

  private EmptyBackend() {}

  public static SandboxOptions.Builder createOptions(BackendKind kind) {
    return SandboxOptions.createBuilder(SharedFixtures.createDirectory("empty"))
        .schema(new DatasetSchema(Map.of(NAME, kind), List.of()))
        .dataDirectory(SharedFixtures.createDirectory("empty-data"))
        .engines(Engines.REAL)
        .plannerCount(0);
  }
}
