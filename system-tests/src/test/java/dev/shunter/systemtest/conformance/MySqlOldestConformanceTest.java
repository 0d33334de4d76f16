package dev.shunter.systemtest.conformance;

import dev.shunter.sandbox.Engines;
import dev.shunter.systemtest.support.OldestEngines;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(OldestEngines.class)
final class MySqlOldestConformanceTest extends MySqlConformance {
  MySqlOldestConformanceTest() {
    super(Engines.MYSQL);
  }
}
