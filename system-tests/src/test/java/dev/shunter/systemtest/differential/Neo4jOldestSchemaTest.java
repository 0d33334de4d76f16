package dev.shunter.systemtest.differential;

import dev.shunter.systemtest.support.OldestEngines;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(OldestEngines.class)
final class Neo4jOldestSchemaTest extends Neo4jSchemaTest {}
