package dev.shunter.segments.sharing;

import dev.shunter.core.catalog.Table;
import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.replication.ConnectorValues;
import dev.shunter.segments.replication.TableKey;
import dev.shunter.segments.transfer.ChunkReader;
import dev.shunter.segments.transfer.ChunkWriter;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Encodes or decodes the values of one message. Not thread-safe. */
final class MessageValues extends ConnectorValues {
  private final StreamContext context;
  private final String publisherName;
  private @Nullable ChunkWriter chunkWriter;
  private @Nullable ChunkReader chunkReader;

  MessageValues(StreamContext context, String publisherName) {
    super(context.copies().getAccess()::getCopySource);
    this.context = context;
    this.publisherName = publisherName;
  }

  @Override
  public void writeTable(Table table, DataOutput output) throws IOException {
    context.tables().addTable(table).writeTo(output);
  }

  @Override
  public Table readTable(DataInput input) throws IOException {
    return context.tables().getTable(TableKey.readFrom(input));
  }

  @Override
  public void writeChunk(Chunk chunk, DataOutput output) throws IOException {
    if (chunkWriter == null) {
      chunkWriter = new ChunkWriter();
    }
    chunkWriter.writeChunk(chunk, output);
  }

  @Override
  public Chunk readChunk(DataInput input) throws IOException {
    if (chunkReader == null) {
      chunkReader = context.services().createChunkReader(publisherName);
    }
    return chunkReader.readChunk(input);
  }
}
