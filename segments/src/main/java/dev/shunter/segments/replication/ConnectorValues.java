package dev.shunter.segments.replication;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.StateCodec;
import dev.shunter.core.connector.TableState;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Encodes the states, parts and partitions of one backend. Keeps nothing between calls, so one
 * encoding serves all replicas. Thread-safe.
 */
public abstract class ConnectorValues implements ValueCodec {
  private static final int POSITION_TAG = 0;
  private static final int VERSION_TAG = 1;

  private final Supplier<? extends StateCodec> source;

  /** {@code source} returns the copy source of the backend's present connector. */
  protected ConnectorValues(Supplier<? extends StateCodec> source) {
    this.source = source;
  }

  @Override
  public final void writeState(Table table, TableState state, DataOutput output)
      throws IOException {
    switch (state) {
      case TableState.Position position -> {
        output.writeByte(POSITION_TAG);
        BoxedValues.writeValue(source.get().encodePosition(position), output);
      }
      case TableState.Parts _ ->
          throw new IllegalArgumentException("state has parts, which are sent as edits");
      case TableState.Version(Object token) -> {
        output.writeByte(VERSION_TAG);
        BoxedValues.writeValue(token, output);
      }
    }
  }

  @Override
  public final TableState readState(Table table, DataInput input) throws IOException {
    int tag = input.readByte();
    return switch (tag) {
      case POSITION_TAG -> source.get().decodePosition((List<?>) readValue(input));
      case VERSION_TAG -> new TableState.Version(readValue(input));
      default -> throw new IOException("the state of " + table + " has the unknown tag " + tag);
    };
  }

  @Override
  public final void writePart(Object part, DataOutput output) throws IOException {
    BoxedValues.writeValue(source.get().encodePart(part), output);
  }

  @Override
  public final Object readPart(DataInput input) throws IOException {
    return source.get().decodePart((List<?>) readValue(input));
  }

  @Override
  public final void writePartitions(Object partitions, DataOutput output) throws IOException {
    BoxedValues.writeValue(partitions, output);
  }

  @Override
  public final Object readPartitions(DataInput input) throws IOException {
    return readValue(input);
  }

  private static Object readValue(DataInput input) throws IOException {
    return Objects.requireNonNull(BoxedValues.readValue(input));
  }
}
