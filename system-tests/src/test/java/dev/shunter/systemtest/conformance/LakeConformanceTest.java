package dev.shunter.systemtest.conformance;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.data.BackendKind;
import java.util.Set;

/** The lake on SeaweedFS, a real S3 server. */
final class LakeConformanceTest extends ConnectorConformance {
  LakeConformanceTest() {
    super(Engines.REAL, BackendKind.LAKE);
  }

  @Override
  protected Set<String> getPushedSections() {
    return Set.of(
        "scan",
        "comparison",
        "float-comparison",
        "mixed-comparison",
        "list",
        "list-value",
        "like",
        "integer-arithmetic",
        "decimal-arithmetic",
        "float-arithmetic",
        "cast",
        "conditional",
        "text",
        "letter-case",
        "calendar",
        "error");
  }

  @Override
  protected String getSlowQuery() {
    return null;
  }

  /** An object store runs no statements. */
  @Override
  protected long countRunningStatements() {
    return 0;
  }
}
