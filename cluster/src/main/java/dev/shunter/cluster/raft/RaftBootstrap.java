package dev.shunter.cluster.raft;

import dev.shunter.cluster.storage.Checkpoint;
import dev.shunter.cluster.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.SizeInBytes;

/**
 * Writes the Raft directory with which a forced recovery or a restore begins: a snapshot and one
 * voter.
 */
public final class RaftBootstrap {
  private static final long SNAPSHOT_INDEX = 1;

  private RaftBootstrap() {}

  public static void writeDirectory(Path directory, String voter, Checkpoint checkpoint)
      throws IOException {
    long term = checkpoint.control().view().epoch();
    try (RaftStorage storage =
        RaftStorage.newBuilder()
            .setDirectory(directory.resolve(RaftLog.GROUP_ID.getUuid().toString()).toFile())
            .setOption(RaftStorage.StartupOption.FORMAT)
            .setStorageFreeSpaceMin(SizeInBytes.ZERO)
            .build()) {
      storage.initialize();
      storage.getMetadataFile().persist(RaftStorageMetadata.valueOf(term, null));
      LogEntryProto voters =
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(SNAPSHOT_INDEX)
              .setConfigurationEntry(
                  RaftConfigurationProto.newBuilder()
                      .addPeers(RaftPeer.newBuilder().setId(voter).build().getRaftPeerProto()))
              .build();
      Files.write(
          storage
              .getStorageDir()
              .getCurrentDir()
              .toPath()
              .resolve(RaftDirectoryCheck.VOTER_FILE_NAME),
          voters.toByteArray());
      var snapshots = new SimpleStateMachineStorage();
      snapshots.init(storage);
      checkpoint.writeFile(snapshots.getSnapshotFile(term, SNAPSHOT_INDEX).toPath());
    }
    try (var paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        DurableFiles.syncPath(path);
      }
    }
  }
}
