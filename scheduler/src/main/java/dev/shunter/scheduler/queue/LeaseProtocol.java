package dev.shunter.scheduler.queue;

import dev.shunter.scheduler.queue.LeaseAllocation.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One member's side of leasing the backends' connections. It gives connections up before it lowers
 * its claim, and uses a raised claim only after all reachable peers have acknowledged it. Of two
 * members that raise their claims at once, each thus knows the other's before it acts. Thread-safe.
 */
public final class LeaseProtocol {
  /** A backend, with its limits for the whole cluster. */
  public record Site(String name, SiteQueue queue, int connectionLimit, int concurrency) {}

  /** Identifies a member's reports; {@code number} rises within one {@code incarnation}. */
  public record Version(long incarnation, long number) {
    private boolean precedes(Version other) {
      return incarnation == other.incarnation && number < other.number;
    }
  }

  /** May be lost, repeated or reordered. */
  public record Message(
      String sender,
      Version version,
      Map<String, Report> reportsBySite,
      Map<String, Version> acknowledgedVersions) {}

  /** Bounds a member's message rate in a cluster of any size. */
  private static final int MESSAGES_PER_TICK = 8;

  private final Map<String, Message> messagesByPeer = new HashMap<>();
  private final Map<SiteQueue, BackendShare> shares = new HashMap<>();
  private Message sent;
  private int ticksUntilSend;

  /** {@code incarnation} must differ from that of the member's earlier processes. */
  public LeaseProtocol(String member, long incarnation) {
    sent = new Message(member, new Version(incarnation, 0), Map.of(), Map.of());
  }

  public synchronized void receiveMessage(Message message) {
    messagesByPeer.merge(
        message.sender,
        message,
        (known, _) -> message.version.precedes(known.version) ? known : message);
  }

  /**
   * Updates the limits of the sites' queues, and returns the message to send to {@code peers}.
   *
   * @param isNewPeriod whether demands may fall, and an unchanged message is repeated
   */
  public synchronized @Nullable Message runTick(
      List<Site> sites, List<String> peers, int memberCount, boolean isNewPeriod) {
    messagesByPeer.keySet().retainAll(peers);
    shares.keySet().retainAll(sites.stream().map(Site::queue).toList());
    boolean hasNewSite = shares.size() < sites.size();
    long confirmedNumber = findConfirmedNumber();
    Map<String, Report> reports = new HashMap<>();
    for (Site site : sites) {
      BackendShare share = getShare(site);
      share.confirmReports(confirmedNumber);
      List<Report> peerReports =
          peers.stream().map(peer -> getReport(peer, site, memberCount)).toList();
      reports.put(
          site.name,
          share.updateLimits(
              peerReports, memberCount, site.connectionLimit, site.concurrency, isNewPeriod));
    }
    if (--ticksUntilSend > 0 && !isNewPeriod && !hasNewSite) {
      return null;
    }
    Version version = sent.version;
    if (hasNewSite || !reports.equals(sent.reportsBySite)) {
      version = new Version(version.incarnation, version.number + 1);
      for (Site site : sites) {
        getShare(site).recordReport(version.number, Objects.requireNonNull(reports.get(site.name)));
      }
    }
    Map<String, Version> acknowledgedVersions = new HashMap<>();
    messagesByPeer.forEach((peer, message) -> acknowledgedVersions.put(peer, message.version));
    Message message = new Message(sent.sender, version, reports, acknowledgedVersions);
    if (message.equals(sent) && !isNewPeriod) {
      return null;
    }
    sent = message;
    ticksUntilSend = peers.size() / MESSAGES_PER_TICK;
    return message;
  }

  private BackendShare getShare(Site site) {
    return shares.computeIfAbsent(site.queue, queue -> new BackendShare(sent.sender, queue));
  }

  /** Returns the newest version number that all reporting peers have acknowledged. */
  private long findConfirmedNumber() {
    long number = sent.version.number;
    for (Message message : messagesByPeer.values()) {
      Version version = message.acknowledgedVersions.get(sent.sender);
      boolean isCurrent = version != null && version.incarnation == sent.version.incarnation;
      number = Math.min(number, isCurrent ? Objects.requireNonNull(version).number : 0);
    }
    return number;
  }

  /** A peer that sends no reports, such as one of version 0.1.0, uses an equal share. */
  private Report getReport(String peer, Site site, int memberCount) {
    if (messagesByPeer.get(peer) instanceof Message message
        && message.reportsBySite.get(site.name) instanceof Report report) {
      return report;
    }
    int equalShare = site.connectionLimit / memberCount;
    return Report.create(peer, equalShare, new SiteDemand(equalShare, 0, 0));
  }
}
