package dev.shunter.segments.sharing;

import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.network.PeerNetwork;
import dev.shunter.segments.network.PeerStream;
import dev.shunter.segments.replication.Publisher;
import dev.shunter.segments.replication.Replica;
import dev.shunter.segments.sharing.Announcement.Role;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.TableVersion;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This planner's part in one backend's copies: its replica, and the publisher or the stream that
 * feeds it. Only the ticks of {@link CopySharing} change it. Thread-safe.
 */
public final class SharedBackend {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedBackend.class);

  /**
   * The backend's copies as this planner sees them.
   *
   * @param publisher null if no publisher serves this planner
   * @param lagNanos see {@link Replica#getLagNanos}
   */
  public record Status(
      @Nullable String publisher,
      List<String> standbys,
      long lagNanos,
      List<TableVersion> versions) {
    public static final Status NONE = new Status(null, List.of(), 0, List.of());

    public long getByteCount() {
      return versions.stream()
          .flatMap(version -> version.chunksBySegmentId().values().stream())
          .mapToLong(ChunkList::getByteCount)
          .sum();
    }
  }

  private final String name;
  private final BackendCatalog catalog;
  private final StreamContext context;
  private final Replica replica;
  private final PublisherLink link;
  private final StandbyFeed feed;
  private volatile @Nullable SharedPublisher publisher;
  private @Nullable Election election;
  private @Nullable String publisherName;
  private long term;

  SharedBackend(
      String name,
      BackendCopies copies,
      BackendCatalog catalog,
      PeerNetwork network,
      CopyServices services) {
    this.name = name;
    this.catalog = catalog;
    TableDirectory tables = new TableDirectory(catalog, copies.getAccess().getScheduler());
    context = new StreamContext(catalog.getGroup(), copies, tables, network, services);
    copies.setPublishing(false);
    replica = new Replica(context.getScheduler());
    link = new PublisherLink(context, replica);
    feed = new StandbyFeed(name, copies, replica, () -> publisher != null);
  }

  public Replica getReplica() {
    return replica;
  }

  public synchronized Status getStatus() {
    return new Status(
        publisher != null || link.isServed() ? publisherName : null,
        election == null ? List.of() : election.listStandbys(),
        replica.getLagNanos(),
        replica.listVersions());
  }

  synchronized boolean isCatchingUp() {
    return link.isCatchingUp();
  }

  StreamContext getContext() {
    return context;
  }

  /** Returns this planner's publisher if that has no version, and the tables are known. */
  @Nullable SharedPublisher findEmptyPublisher() {
    return replica.listVersions().isEmpty() && catalog.isAvailable() ? publisher : null;
  }

  String getGroup() {
    return context.group();
  }

  /** Returns null unless this planner takes part in the backend's election. */
  synchronized @Nullable Role findRole() {
    return election == null ? null : election.getRole();
  }

  PeerStream.@Nullable Receiver acceptReplica(PeerStream stream, String server) {
    return publisher instanceof SharedPublisher own ? own.acceptReplica(stream, server) : null;
  }

  /**
   * @param electorate null while the cluster has a member that cannot share copies
   * @param isEligible whether this planner serves clients
   * @param mayMove whether it may resign to even out the roles
   */
  synchronized void runTick(@Nullable Electorate electorate, boolean isEligible, boolean mayMove) {
    long nowNanos = context.getScheduler().getNanos();
    String localName = context.network().getLocalName();
    if (context.copies().findSource() == null) {
      leaveGroup();
    } else if (electorate == null) {
      setPublisher(localName, 0);
    } else {
      if (election == null) {
        election =
            new Election(getGroup(), localName, context.network().findZone(localName), nowNanos);
      }
      link.runTick();
      election.updateRole(
          nowNanos,
          electorate,
          new Election.Condition(
              isEligible && catalog.isAvailable(), link.isServed(), mayMove && !feed.isNeeded()));
      // A planner that has published for itself does so until the first election has ended.
      if (election.findPublisher() instanceof String elected) {
        setPublisher(elected, election.getRole().term());
      }
    }
    feed.runTick(nowNanos, election != null && election.listStandbys().contains(localName));
  }

  /**
   * Drops the copies and the versions, since the backend is removed or its copies are forbidden.
   */
  synchronized void leaveGroup() {
    election = null;
    if (publisherName != null) {
      setPublisher(null, 0);
      replica.dropVersions();
    }
  }

  void closeStreams() {
    if (publisher instanceof SharedPublisher own) {
      own.closeStreams();
    }
  }

  private void setPublisher(@Nullable String newName, long newTerm) {
    boolean isLocal = context.network().getLocalName().equals(newName);
    if (newTerm != term && newName != null) {
      LOGGER.info("Planner {} publishes the copies of backend {}", newName, name);
    }
    boolean isUnchanged = Objects.equals(newName, publisherName) && (isLocal || newTerm == term);
    publisherName = newName;
    term = newTerm;
    if (isUnchanged) {
      return;
    }
    if (newName != null) {
      context.services().keepFiles(replica.listVersions());
    }
    if (publisher instanceof SharedPublisher own) {
      publisher = null;
      context.copies().setPublishing(false);
      context.services().stopPublishing(context.copies());
      own.close();
    }
    link.setPublisher(isLocal ? null : newName);
    if (isLocal) {
      startPublisher();
    }
  }

  private void startPublisher() {
    BackendCopies copies = context.copies();
    Publisher own = new Publisher(copies, miss -> context.services().recordMiss(copies, miss));
    SharedPublisher shared = new SharedPublisher(context, own);
    context.services().startPublishing(copies, shared::sendClaim);
    copies.setPublishing(true);
    shared.start(replica);
    publisher = shared;
  }
}
