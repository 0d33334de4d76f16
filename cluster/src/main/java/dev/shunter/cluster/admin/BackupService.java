package dev.shunter.cluster.admin;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.NoQuorumException;
import dev.shunter.cluster.runtime.Supervisor;
import dev.shunter.cluster.state.AppliedState;
import dev.shunter.cluster.state.Codec;
import dev.shunter.cluster.storage.Checkpoint;
import dev.shunter.cluster.transport.Calls;
import dev.shunter.cluster.transport.Client;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Sends an operator the replicated state in chunks, since it can exceed the size of a message. */
public final class BackupService<M> {
  private static final String SERVICE = Client.qualifyService("backup");
  private static final Codec<ChunkRequest> CODEC = new Codec<>(ChunkRequest.class);
  private static final int CHUNK_SIZE = 1 << 20;

  /** Frees the memory of a backup whose reader has exited. */
  private static final Duration RETENTION = Duration.ofMinutes(10);

  private final Supervisor<M> supervisor;
  private final ModelMachine<M> machine;
  private final Runnable versionBarrier;
  private final Map<Long, ByteBuffer> backupsById = new ConcurrentHashMap<>();

  /** The {@code offset} 0 takes the backup. A response below {@link #CHUNK_SIZE} is the last. */
  record ChunkRequest(long backupId, int offset) {}

  /** {@code versionBarrier} blocks until this node has the majority's version. */
  public BackupService(Supervisor<M> supervisor, ModelMachine<M> machine, Runnable versionBarrier) {
    this.supervisor = supervisor;
    this.machine = machine;
    this.versionBarrier = versionBarrier;
  }

  public void start() {
    supervisor.getCalls().registerService(SERVICE, supervisor.getExecutor(), this::readChunk);
  }

  static byte[] readBackup(Client client, Member member, Duration timeout) throws IOException {
    long backupId = ThreadLocalRandom.current().nextLong();
    var output = new ByteArrayOutputStream();
    byte[] chunk;
    do {
      byte[] request = CODEC.encode(new ChunkRequest(backupId, output.size()));
      chunk =
          Calls.waitForResult(client.startCall(member, SERVICE, request, timeout), "the backup");
      output.writeBytes(chunk);
    } while (chunk.length == CHUNK_SIZE);
    return output.toByteArray();
  }

  private byte[] readChunk(byte[] payload) throws IOException {
    ChunkRequest request = CODEC.decode(payload);
    if (request.offset() == 0) {
      backupsById.put(request.backupId(), takeBackup());
      CompletableFuture.delayedExecutor(RETENTION.toNanos(), TimeUnit.NANOSECONDS)
          .execute(() -> backupsById.remove(request.backupId()));
    }
    ByteBuffer backup = backupsById.get(request.backupId());
    if (backup == null) {
      throw new IOException("the backup has expired, or its node has restarted");
    }
    byte[] chunk = new byte[Math.min(CHUNK_SIZE, backup.limit() - request.offset())];
    backup.get(request.offset(), chunk);
    if (chunk.length < CHUNK_SIZE) {
      backupsById.remove(request.backupId());
    }
    return chunk;
  }

  private ByteBuffer takeBackup() throws IOException {
    try {
      versionBarrier.run();
    } catch (NoQuorumException e) {
      throw new IOException(e.getMessage(), e);
    }
    AppliedState<M> state = supervisor.getIncarnation().getReplica().getActiveState();
    return new Checkpoint(state.control(), state.encodeModel(machine)).encodeFile();
  }
}
