package dev.shunter.segments.sharing;

import dev.shunter.segments.sharing.Announcement.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Exchanges one planner's {@link Announcement}s with the others. Thread-safe. */
public final class Announcements {
  /** Unchanged roles are repeated this often, since messages can be lost. */
  private static final long REPEAT_NANOS = Duration.ofSeconds(1).toNanos();

  /** A first election waits for this long for a peer's first announcement. */
  private static final long FIRST_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private final BiConsumer<List<String>, Announcement> sender;
  private final Map<String, Announcement> announcementsByPeer = new ConcurrentHashMap<>();
  private final Map<String, Long> arrivalNanosByPeer = new HashMap<>();
  private volatile Announcement own;
  private boolean hasNewPeer;
  private long sendNanos;

  /**
   * @param incarnation differs from that of the planner's earlier processes
   * @param sender sends an announcement to planners, without blocking
   */
  public Announcements(
      String localName,
      long incarnation,
      @Nullable String zone,
      BiConsumer<List<String>, Announcement> sender) {
    this.sender = sender;
    own = new Announcement(localName, incarnation, 0, zone, Map.of());
  }

  public synchronized void receiveAnnouncement(Announcement announcement) {
    Announcement known = announcementsByPeer.get(announcement.planner());
    boolean isNew = known == null || known.incarnation() != announcement.incarnation();
    hasNewPeer |= isNew && arrivalNanosByPeer.containsKey(announcement.planner());
    if (known == null || isNew || known.number() < announcement.number()) {
      announcementsByPeer.put(announcement.planner(), announcement);
    }
  }

  /** Returns null if the zone of {@code planner} is unset or unknown. */
  public @Nullable String findZone(String planner) {
    Announcement announcement =
        planner.equals(own.planner()) ? own : announcementsByPeer.get(planner);
    return announcement == null ? null : announcement.zone();
  }

  /** Forgets the planners that are not among the reachable {@code peers}. */
  synchronized Electorate createElectorate(List<String> peers, long nowNanos) {
    Set<String> peerSet = Set.copyOf(peers);
    announcementsByPeer.keySet().retainAll(peerSet);
    arrivalNanosByPeer.keySet().retainAll(peerSet);
    List<Announcement> announcements = new ArrayList<>(List.of(own));
    boolean isIncomplete = false;
    for (String peer : peers) {
      hasNewPeer |= !arrivalNanosByPeer.containsKey(peer);
      long arrivalNanos = arrivalNanosByPeer.computeIfAbsent(peer, _ -> nowNanos);
      if (announcementsByPeer.get(peer) instanceof Announcement announcement) {
        announcements.add(announcement);
      } else {
        isIncomplete |= nowNanos - arrivalNanos < FIRST_TIMEOUT_NANOS;
      }
    }
    return new Electorate(announcements, isIncomplete);
  }

  /** Sends {@code rolesByGroup} if that is due. */
  synchronized void announceRoles(Map<String, Role> rolesByGroup, long nowNanos) {
    if (hasNewPeer
        || !rolesByGroup.equals(own.rolesByGroup())
        || nowNanos - sendNanos >= REPEAT_NANOS) {
      own =
          new Announcement(
              own.planner(), own.incarnation(), own.number() + 1, own.zone(), rolesByGroup);
      hasNewPeer = false;
      sendNanos = nowNanos;
      sender.accept(List.copyOf(arrivalNanosByPeer.keySet()), own);
    }
  }
}
