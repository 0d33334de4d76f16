package dev.shunter.cluster.raft;

import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.state.AppliedState;
import dev.shunter.cluster.state.Codec;
import dev.shunter.cluster.state.Codec.UnsupportedFormatException;
import dev.shunter.cluster.state.Command;
import dev.shunter.cluster.state.ControlState;
import dev.shunter.cluster.storage.Checkpoint;
import dev.shunter.cluster.storage.DurableFiles;
import dev.shunter.cluster.storage.ModelHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Applies Raft entries to an {@link AppliedState}, and stores it as Ratis's snapshots. */
final class ModelStateMachine<M> extends BaseStateMachine {
  static final Codec<Command> COMMAND_CODEC = new Codec<>(Command.class);

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final ModelMachine<M> machine;
  private final ModelHistory history;
  private final Consumer<AppliedState<M>> listener;
  private volatile AppliedState<M> state;
  private volatile @Nullable Throwable logFailure;

  ModelStateMachine(
      ModelMachine<M> machine, ModelHistory history, Consumer<AppliedState<M>> listener) {
    this.history = history;
    this.machine = machine;
    this.listener = listener;
    state = AppliedState.create(ControlState.INITIAL, machine.createInitialModel());
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    rewriteDigests(raftStorage.getStorageDir().getStateMachineDir().toPath());
    storage.init(raftStorage);
    reinitialize();
  }

  /**
   * One damaged digest file makes Ratis ignore every snapshot and fail to take new ones. The
   * snapshots have checksums of their own, so their digests can be derived again.
   */
  private static void rewriteDigests(Path directory) throws IOException {
    try (var files = Files.list(directory)) {
      for (Path file : files.toList()) {
        if (SimpleStateMachineStorage.SNAPSHOT_REGEX
            .matcher(file.getFileName().toString())
            .matches()) {
          MD5FileUtil.computeAndSaveMd5ForFile(file.toFile());
        }
      }
    }
  }

  @Override
  public void pause() {
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::loadLatestSnapshot, IOException.class);
  }

  private void loadLatestSnapshot() throws IOException {
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot == null) {
      return;
    }
    Path file = snapshot.getFile().getPath();
    // Ratis does not flush a snapshot that it has received.
    DurableFiles.syncPath(file);
    DurableFiles.syncPath(file.resolveSibling("."));
    Checkpoint checkpoint = Checkpoint.readFile(file);
    try {
      state = AppliedState.create(checkpoint.control(), machine.decodeModel(checkpoint.model()));
    } catch (RuntimeException e) {
      throw new UnsupportedFormatException("cannot decode the model in " + file + ": " + e);
    }
    setLastAppliedTermIndex(snapshot.getTermIndex());
    listener.accept(state);
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    logFailure = cause;
  }

  /**
   * After one failed write, such as on a full disk, Ratis fails all later ones until it restarts.
   */
  void checkLogFailure() throws IOException {
    if (logFailure != null) {
      throw new IOException("cannot write the Raft log: " + logFailure, logFailure);
    }
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    Command command;
    try {
      command = COMMAND_CODEC.decode(entry.getStateMachineLogEntry().getLogData().toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot decode Raft entry " + entry.getIndex(), e);
    }
    state = state.applyCommand(command, machine);
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    listener.accept(state);
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex position = getLastAppliedTermIndex();
    Path file = storage.getSnapshotFile(position.getTerm(), position.getIndex()).toPath();
    var checkpoint = new Checkpoint(state.control(), state.encodeModel(machine));
    checkpoint.writeFile(file);
    history.retainCheckpoint(file, state.getVersion());
    var fileInfo = new FileInfo(file, MD5FileUtil.computeAndSaveMd5ForFile(file.toFile()));
    storage.updateLatestSnapshot(new SingleFileSnapshotInfo(fileInfo, position));
    return position.getIndex();
  }
}
