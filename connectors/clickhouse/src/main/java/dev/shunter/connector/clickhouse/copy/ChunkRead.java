package dev.shunter.connector.clickhouse.copy;

import dev.shunter.connector.clickhouse.copy.PartLayout.Chunk;
import java.util.List;

/** The columns of one chunk that a scan needs, by their indexes in the table. */
record ChunkRead(Chunk chunk, List<Integer> columnIndexes) {}
