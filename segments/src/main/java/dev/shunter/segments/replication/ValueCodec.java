package dev.shunter.segments.replication;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.chunk.Chunk;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * Encodes the values of messages whose form belongs to a connector or to the storage of chunks.
 * Each reader returns a value that is equivalent to the written one on the reading planner, or
 * throws.
 */
public interface ValueCodec {
  /** Must identify the table's definition and its backend's configuration, beside its name. */
  void writeTable(Table table, DataOutput output) throws IOException;

  Table readTable(DataInput input) throws IOException;

  /** The state is a position or a version, and is compared with those of the reader's sessions. */
  void writeState(Table table, TableState state, DataOutput output) throws IOException;

  TableState readState(Table table, DataInput input) throws IOException;

  void writePart(Object part, DataOutput output) throws IOException;

  Object readPart(DataInput input) throws IOException;

  /** A replica that reads back its own {@code partitions} must get an equal value. */
  void writePartitions(Object partitions, DataOutput output) throws IOException;

  Object readPartitions(DataInput input) throws IOException;

  /** Writes the name of the chunk's file and its ordinal, or the rows of a chunk without a file. */
  void writeChunk(Chunk chunk, DataOutput output) throws IOException;

  Chunk readChunk(DataInput input) throws IOException;
}
