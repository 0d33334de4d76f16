package dev.shunter.systemtest.conformance;

import dev.shunter.sandbox.Engines;

final class MySqlConformanceTest extends MySqlConformance {
  MySqlConformanceTest() {
    super(Engines.MYSQL);
  }
}
