package dev.shunter.connector.clickhouse.copy;
import java.util.List;

import dev.shunter.connector.clickhouse.copy.PartLayout.Chunk;

/** The columns of one chunk that a scan needs, by their indexes in the table. */
record ChunkRead(Chunk chunk, List<Integer> columnIndexes) {}
