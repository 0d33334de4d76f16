package dev.shunter.systemtest.conformance;

import com.google.common.collect.Maps;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.replication.ConnectorValues;
import dev.shunter.segments.replication.MessageReader;
import dev.shunter.segments.replication.MessageWriter;
import dev.shunter.segments.replication.VersionDelta;
import dev.shunter.segments.table.RegionMap;
import dev.shunter.segments.table.RowImages;
import dev.shunter.segments.table.TableVersion;
import dev.shunter.segments.table.VersionName;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Passes states of the table {@code item} between the connectors of two planners. */
final class PeerStates {
  /** Encodes a chunk as its index in a list that both planners share. */
  private static final class Codec extends ConnectorValues {
    private final ConnectorHarness harness;
    private final List<Chunk> chunks;

    Codec(ConnectorHarness harness, List<Chunk> chunks) {
      super(harness.getConnector()::findCopySource);
      this.harness = harness;
      this.chunks = chunks;
    }

    @Override
    public void writeTable(Table table, DataOutput output) throws IOException {
      output.writeUTF(table.name());
    }

    @Override
    public Table readTable(DataInput input) throws IOException {
      return harness.getTable(input.readUTF());
    }

    @Override
    public void writeChunk(Chunk chunk, DataOutput output) throws IOException {
      output.writeInt(chunks.size());
      chunks.add(chunk);
    }

    @Override
    public Chunk readChunk(DataInput input) throws IOException {
      return chunks.get(input.readInt());
    }
  }

  private PeerStates() {}

  /** Reads a barrier on {@code sender}, and returns its state as {@code receiver} decodes it. */
  static TableState sendBarrier(ConnectorHarness sender, ConnectorHarness receiver)
      throws IOException {
    CopySource.Scope scope = new CopySource.Scope(sender.getTable("item"), null);
    TableState state =
        sender
            .getConnector()
            .findCopySource()
            .readBarrier(Set.of(scope), computeDeadlineNanos())
            .get(scope);
    TableVersion version =
        new TableVersion(
            scope.table(),
            new VersionName(0, 0),
            state,
            state instanceof TableState.Parts parts
                ? Maps.toMap(Set.<Object>copyOf(parts.parts()), part -> part)
                : Map.of(),
            new RegionMap<>(List.of()),
            Long2ObjectMaps.emptyMap(),
            new TableVersion.Durations(0, 0));
    return sendVersion(version, sender, receiver).state();
  }

  /** Returns a version of {@code sender} as {@code receiver} decodes it. */
  static TableVersion sendVersion(
      TableVersion version, ConnectorHarness sender, ConnectorHarness receiver) throws IOException {
    List<Chunk> chunks = new ArrayList<>();
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    new MessageWriter(new Codec(sender, chunks), output)
        .writeMessage(VersionDelta.computeDelta(null, version, RowImages.NONE));
    MessageReader reader =
        new MessageReader(
            new Codec(receiver, chunks), ByteStreams.newDataInput(output.toByteArray()));
    return ((VersionDelta) reader.readPublisherMessage()).applyTo(null);
  }

  /** Returns null if the session omits the table. */
  static TableState readSessionState(ConnectorHarness harness, TableState heldState) {
    Table table = harness.getTable("item");
    try (StateSession session =
        harness
            .getConnector()
            .findCopySource()
            .openSession(
                new SessionOptions(true, 1, computeDeadlineNanos()),
                List.of(table),
                _ -> heldState)) {
      harness.prepareQuery("SELECT id FROM item WHERE id = 1").readRows(session);
      return session.readStates().get(table);
    }
  }

  static boolean isShownBySession(ConnectorHarness harness, TableState heldState) {
    return readSessionState(harness, heldState) instanceof TableState state
        && state.isShownBy(heldState);
  }

  private static long computeDeadlineNanos() {
    return System.nanoTime() + FeedReplica.TIMEOUT.toNanos();
  }
}
