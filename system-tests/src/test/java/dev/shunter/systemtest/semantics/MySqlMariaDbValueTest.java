package dev.shunter.systemtest.semantics;

import dev.shunter.sandbox.Engines;

final class MySqlMariaDbValueTest extends MySqlValueTest {
  @Override
  Engines getEngines() {
    return Engines.MARIADB;
  }
}
