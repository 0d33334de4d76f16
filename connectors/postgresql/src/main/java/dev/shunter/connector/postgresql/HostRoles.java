package dev.shunter.connector.postgresql;

import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The roles of a backend's configured hosts, and the rules by which they change its record of
 * primaries. See journal/accepted-primary.md.
 */
record HostRoles(Map<String, HostRole> rolesByHost) {
  /**
   * Returns each process that is a primary once, although poolers may give it several addresses.
   */
  List<Primary> listPrimaries() {
    return removeDuplicates(
        rolesByHost.keySet().stream().flatMap(host -> Stream.ofNullable(findPrimary(host))));
  }

  @Nullable Primary findPrimary(String host) {
    return rolesByHost.get(host) instanceof HostRole.Writable(Primary primary) ? primary : null;
  }

  List<Primary> selectConfigured(List<Primary> recorded) {
    return recorded.stream().filter(this::isConfigured).toList();
  }

  /**
   * Returns the record that follows from {@code recorded} and these roles. It keeps the entries of
   * hosts that are not configured, since another planner may still list them.
   */
  List<Primary> updateRecord(List<Primary> recorded) {
    List<Primary> configured = selectConfigured(recorded);
    List<Primary> updated = applyRoles(configured);
    return updated.equals(configured)
        ? recorded
        : Stream.concat(updated.stream(), recorded.stream().filter(entry -> !isConfigured(entry)))
            .toList();
  }

  String describeRoles() {
    return rolesByHost.entrySet().stream()
        .map(
            entry ->
                switch (entry.getValue()) {
                  case HostRole.Writable _ -> entry.getKey() + " is a primary";
                  case HostRole.Standby _ -> entry.getKey() + " is a standby";
                  case HostRole.Unknown(String reason) -> reason;
                })
        .collect(Collectors.joining("; "));
  }

  private List<Primary> applyRoles(List<Primary> recorded) {
    List<Primary> running = listPrimaries();
    List<Primary> known = removeDuplicates(recorded.stream().map(this::applyRestart));
    if (known.size() == 1
        && !running.isEmpty()
        && running.stream().allMatch(primary -> isSuccessor(primary, known.getFirst()))) {
      return running;
    }
    return removeDuplicates(
        Stream.concat(
            known.stream().filter(entry -> !isDemoted(entry, running)), running.stream()));
  }

  /** Returns the process that has replaced {@code entry} at its address, or else {@code entry}. */
  private Primary applyRestart(Primary entry) {
    return findPrimary(entry.host()) instanceof Primary current && current.canContinue(entry)
        ? current
        : entry;
  }

  private static boolean isSuccessor(Primary candidate, Primary accepted) {
    return candidate.canContinue(accepted) && candidate.timeline() > accepted.timeline();
  }

  /** A standby on a later timeline than each running primary still has commits that they lack. */
  private boolean isDemoted(Primary entry, List<Primary> running) {
    return rolesByHost.get(entry.host()) instanceof HostRole.Standby standby
        && running.stream().anyMatch(standby::canFollow);
  }

  private boolean isConfigured(Primary entry) {
    return rolesByHost.containsKey(entry.host());
  }

  private static List<Primary> removeDuplicates(Stream<Primary> primaries) {
    List<Primary> distinct = new ArrayList<>();
    for (Primary primary : primaries.toList()) {
      if (distinct.stream().noneMatch(primary::isSameProcess)) {
        distinct.add(primary);
      }
    }
    return List.copyOf(distinct);
  }
}
