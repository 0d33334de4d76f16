package dev.shunter.systemtest.semantics;

import dev.shunter.systemtest.support.OldestEngines;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(OldestEngines.class)
final class Neo4jOldestValueTest extends Neo4jValueTest {}
