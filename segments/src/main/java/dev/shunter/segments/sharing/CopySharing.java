package dev.shunter.segments.sharing;

import dev.shunter.segments.network.PeerNetwork;
import dev.shunter.segments.network.PeerStream;
import dev.shunter.segments.sharing.Announcement.Role;
import dev.shunter.segments.sharing.Announcement.State;
import dev.shunter.segments.table.BackendCopies;
import java.io.DataInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives each backend one publisher among the planners that configure it alike, and connects this
 * planner's replicas to those. Thread-safe.
 */
public final class CopySharing {
  /** The interval at which {@link #runTick} must be called. */
  public static final Duration TICK = Duration.ofMillis(25);

  /** What this planner may do in its cluster. */
  public enum Membership {
    /** A member cannot share copies, so each planner is its own publisher. */
    ALONE,
    /** It is recovering, draining or without a majority, and so takes no new role. */
    INELIGIBLE,
    ELIGIBLE
  }

  private final PeerNetwork network;
  private final Announcements announcements;
  private final CopyServices services;
  private volatile List<SharedBackend> backends = List.of();
  private boolean isElectorateIncomplete;
  private boolean isClosed;

  public CopySharing(PeerNetwork network, Announcements announcements, CopyServices services) {
    this.network = network;
    this.announcements = announcements;
    this.services = services;
    network.registerService(StreamContext.SERVICE, StreamAcceptor::new);
  }

  /** Returns a backend whose replica refuses all requests until a tick lists it. */
  public SharedBackend createBackend(String name, BackendCopies copies, BackendCatalog catalog) {
    return new SharedBackend(name, copies, catalog, network, services);
  }

  /** Updates the roles. A backend that {@code configured} no longer has loses its copies. */
  public synchronized void runTick(
      List<SharedBackend> configured, Membership membership, long nowNanos) {
    if (isClosed) {
      return;
    }
    backends.stream().filter(each -> !configured.contains(each)).forEach(SharedBackend::leaveGroup);
    backends = configured;
    Electorate electorate =
        membership == Membership.ALONE
            ? null
            : announcements.createElectorate(network.listPeers(), nowNanos);
    isElectorateIncomplete = electorate != null && electorate.isIncomplete;
    Map<String, Role> roles = new HashMap<>();
    boolean mayMove = true;
    for (SharedBackend backend : configured) {
      backend.runTick(electorate, membership == Membership.ELIGIBLE, mayMove);
      if (backend.findRole() instanceof Role role) {
        roles.put(backend.getGroup(), role);
        mayMove &= role.state() != State.RESIGNING;
      }
    }
    if (electorate != null) {
      announcements.announceRoles(roles, nowNanos);
    }
  }

  /**
   * Lets the standbys take over at once, while this process is still stopping. Keeps the copies.
   */
  public synchronized void close(long nowNanos) {
    isClosed = true;
    backends.forEach(SharedBackend::closeStreams);
    announcements.announceRoles(Map.of(), nowNanos);
  }

  /** Tests whether, as of the latest tick, peers may have versions that this planner will get. */
  public synchronized boolean isCatchingUp() {
    return isElectorateIncomplete || backends.stream().anyMatch(SharedBackend::isCatchingUp);
  }

  /** Reads a stream's {@link Frame#HELLO}, and passes the rest to the backend's publisher. */
  private final class StreamAcceptor implements PeerStream.Receiver {
    private final PeerStream stream;
    private PeerStream.@Nullable Receiver replica;

    StreamAcceptor(PeerStream stream) {
      this.stream = stream;
    }

    @Override
    public void receiveMessage(byte[] frame) {
      if (replica != null) {
        replica.receiveMessage(frame);
        return;
      }
      try {
        replica = acceptReplica(Frame.openContent(frame));
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      if (replica == null) {
        stream.close();
      }
    }

    @Override
    public void handleClose() {
      if (replica != null) {
        replica.handleClose();
      }
    }

    private PeerStream.@Nullable Receiver acceptReplica(DataInput hello) throws IOException {
      String group = hello.readUTF();
      for (SharedBackend backend : backends) {
        if (backend.getGroup().equals(group)) {
          return backend.acceptReplica(stream, hello.readUTF());
        }
      }
      return null;
    }
  }
}
