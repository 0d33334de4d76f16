package dev.shunter.segments.transfer;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.TestFiles;
import dev.shunter.segments.chunk.VisibleRows;
import dev.shunter.segments.file.CopyLimits;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.replication.SimulatedScheduler;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.RegionMap;
import dev.shunter.segments.table.SegmentHeader;
import dev.shunter.segments.table.TableVersion;
import dev.shunter.segments.table.VersionName;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import java.io.DataInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The files of a planner that publishes or replicates one segment of {@link TestFiles#TABLE}. */
final class SimulatedPlanner {
  final SimulatedNetwork network;
  final CopyLimits limits;
  final FileStorage storage;
  final FileExchange exchange;
  ChunkList chunks = ChunkList.EMPTY;

  SimulatedPlanner(SimulatedScheduler scheduler, SimulatedNetwork network, CopyLimits limits) {
    this.network = network;
    this.limits = limits;
    storage = new FileStorage(limits, Runnable::run);
    storage.setShared(true);
    exchange = new FileExchange(storage, network, scheduler, this::listVersions);
  }

  List<TableVersion> listVersions() {
    return chunks.isEmpty()
        ? List.of()
        : List.of(
            new TableVersion(
                TestFiles.TABLE,
                new VersionName(0, 0),
                new TableState.Parts(Set.of()),
                Map.of(),
                new RegionMap<>(
                    List.of(new SegmentHeader(0, Region.WHOLE_TABLE, TestFiles.COLUMNS))),
                Long2ObjectMaps.singleton(0, chunks),
                new TableVersion.Durations(0, 0)));
  }

  /** Holds {@code newChunks} as a segment does. */
  void publishChunks(List<VisibleRows> newChunks) {
    ChunkList oldChunks = chunks;
    chunks = ChunkList.copyOf(newChunks);
    chunks.retainFiles();
    oldChunks.releaseFiles();
  }

  /** Receives the whole segment of {@code publisher} in one message. */
  void receiveChunks(SimulatedPlanner publisher) {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    ChunkWriter writer = new ChunkWriter();
    ChunkReader reader = exchange.createReader(publisher.network.getLocalName());
    List<VisibleRows> received = new ArrayList<>();
    try {
      for (VisibleRows rows : publisher.chunks) {
        writer.writeChunk(rows.chunk(), output);
      }
      DataInput input = ByteStreams.newDataInput(output.toByteArray());
      for (VisibleRows rows : publisher.chunks) {
        received.add(new VisibleRows(reader.readChunk(input), rows.part()));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    chunks = ChunkList.copyOf(received);
  }

  List<String> listFileNames() {
    try {
      return Files.exists(limits.directory())
          ? TestFiles.listFiles(limits.directory()).stream()
              .map(Path::getFileName)
              .map(Path::toString)
              .sorted()
              .toList()
          : List.of();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  void stopPlanner() {
    exchange.close();
    network.leaveNetwork();
    storage.close();
  }
}
