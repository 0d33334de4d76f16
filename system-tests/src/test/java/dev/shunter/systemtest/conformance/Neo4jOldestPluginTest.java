package dev.shunter.systemtest.conformance;

import dev.shunter.systemtest.support.OldestEngines;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(OldestEngines.class)
final class Neo4jOldestPluginTest extends Neo4jPluginTest {}
