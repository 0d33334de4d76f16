package dev.shunter.cluster.admin;

import dev.shunter.cluster.ClusterOptions;
import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.UnreadableDataException;
import dev.shunter.cluster.protocol.ForcedRecovery;
import dev.shunter.cluster.raft.RaftBootstrap;
import dev.shunter.cluster.state.ControlState;
import dev.shunter.cluster.state.Formats;
import dev.shunter.cluster.state.RecoveryId;
import dev.shunter.cluster.state.View;
import dev.shunter.cluster.storage.Checkpoint;
import dev.shunter.cluster.storage.DamagedFileException;
import dev.shunter.cluster.storage.DataDirectory;
import dev.shunter.cluster.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;

/**
 * A backup is one {@link Checkpoint} file. No node starts from it: a restore creates a new cluster
 * id and a higher version.
 */
public final class Backups {
  private Backups() {}

  /** Creates {@code file} atomically, readable only by its owner. Fails if it exists. */
  public static void writeFile(Path file, byte[] backup) throws IOException {
    Path directory = file.toAbsolutePath().resolveSibling(".");
    if (Files.exists(file)) {
      throw new IOException(file + " already exists");
    }
    if (!Files.isWritable(directory)) {
      throw new IOException(
          "the directory of %s does not exist, or is not writable".formatted(file));
    }
    Path temporaryFile = Files.createTempFile(directory, "incomplete-backup", "");
    try {
      Files.write(temporaryFile, backup);
      DurableFiles.syncPath(temporaryFile);
      Files.move(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    DurableFiles.syncPath(directory);
  }

  /**
   * Writes the first state of a new cluster of the configured members into an empty data directory.
   *
   * @return the first version, which exceeds {@code aboveVersion}
   */
  public static long restoreBackup(
      Path file, ClusterOptions options, ModelMachine<?> machine, long aboveVersion)
      throws IOException {
    Checkpoint backup = readFile(file, machine);
    View view = backup.control().view();
    long highestCounter =
        Math.max(aboveVersion, Math.max(view.epoch(), backup.control().version()));
    View firstView =
        view.beginCluster(
            RecoveryId.createFromRandom(new SecureRandom().nextLong()),
            ForcedRecovery.computeFirstCounter(highestCounter, Instant.now()),
            options.listMembers());
    ControlState control = backup.control().beginCluster(firstView);
    // A restore presumes that every disk is lost.
    var checkpoint = new Checkpoint(control.withoutLostNames(control.lostNames()), backup.model());
    try (var directory = new DataDirectory(options.dataDirectory())) {
      if (directory.hasState()) {
        throw new IOException(
            "%s is not empty; move it aside first".formatted(options.dataDirectory()));
      }
      directory.writeRaftReplacement(
          path -> RaftBootstrap.writeDirectory(path, options.nodeName(), checkpoint));
    }
    return firstView.version();
  }

  private static Checkpoint readFile(Path file, ModelMachine<?> machine) throws IOException {
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw new IOException(file + " is no readable file");
    }
    try {
      Checkpoint backup = Checkpoint.readFile(file);
      if (!Formats.createNewest(machine.getNewestFormat()).includes(backup.control().formats())) {
        throw new IOException("a later release has written " + file);
      }
      var _ = machine.decodeModel(backup.model());
      return backup;
    } catch (DamagedFileException | UnreadableDataException e) {
      throw new IOException(
          "%s is no backup that this release reads: %s".formatted(file, e.getMessage()), e);
    }
  }
}
