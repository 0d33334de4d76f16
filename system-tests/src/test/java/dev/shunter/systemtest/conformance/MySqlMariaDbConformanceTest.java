package dev.shunter.systemtest.conformance;

import dev.shunter.sandbox.Engines;

final class MySqlMariaDbConformanceTest extends MySqlConformance {
  MySqlMariaDbConformanceTest() {
    super(Engines.MARIADB);
  }
}
