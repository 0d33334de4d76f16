package dev.shunter.segments.replication;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.chunk.Chunk;
import java.io.ByteArrayInputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes each value of a connector or of the storage as its index in a list that all nodes share.
 */
final class NumberedValues implements ValueCodec {
  private interface Encoder {
    void writeTo(MessageWriter writer) throws IOException;
  }

  private final List<Object> values = new ArrayList<>();

  byte[] encodeMessage(ReplicaMessage message) {
    return encode(writer -> writer.writeMessage(message));
  }

  byte[] encodeMessage(PublisherMessage message) {
    return encode(writer -> writer.writeMessage(message));
  }

  MessageReader createReader(byte[] bytes) {
    return new MessageReader(this, new DataInputStream(new ByteArrayInputStream(bytes)));
  }

  @Override
  public void writeTable(Table table, DataOutput output) throws IOException {
    writeValue(table, output);
  }

  @Override
  public Table readTable(DataInput input) throws IOException {
    return (Table) values.get(input.readInt());
  }

  @Override
  public void writeState(Table table, TableState state, DataOutput output) throws IOException {
    writeValue(state, output);
  }

  @Override
  public TableState readState(Table table, DataInput input) throws IOException {
    return (TableState) values.get(input.readInt());
  }

  @Override
  public void writePart(Object part, DataOutput output) throws IOException {
    writeValue(part, output);
  }

  @Override
  public Object readPart(DataInput input) throws IOException {
    return values.get(input.readInt());
  }

  @Override
  public void writePartitions(Object partitions, DataOutput output) throws IOException {
    writeValue(partitions, output);
  }

  @Override
  public Object readPartitions(DataInput input) throws IOException {
    return values.get(input.readInt());
  }

  @Override
  public void writeChunk(Chunk chunk, DataOutput output) throws IOException {
    writeValue(chunk, output);
  }

  @Override
  public Chunk readChunk(DataInput input) throws IOException {
    return (Chunk) values.get(input.readInt());
  }

  private void writeValue(Object value, DataOutput output) throws IOException {
    output.writeInt(values.size());
    values.add(value);
  }

  private byte[] encode(Encoder encoder) {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    try {
      encoder.writeTo(new MessageWriter(this, output));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.toByteArray();
  }
}
