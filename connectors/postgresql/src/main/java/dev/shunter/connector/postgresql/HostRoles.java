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
    return listProcesses(listPrimaryAddresses());
  }

  @Nullable Primary findPrimary(String host) {
    return rolesByHost.get(host) instanceof HostRole.Writable(Primary primary) ? primary : null;
  }

  /** Returns each process that {@code recorded} has at a configured address once. */
  List<Primary> selectConfigured(List<Primary> recorded) {
    return listProcesses(recorded.stream().filter(this::isConfigured).toList());
  }

  /**
   * Returns the record that follows from {@code recorded} and these roles. It keeps the entries of
   * hosts that are not configured, since another planner may still list them.
   */
  List<Primary> updateRecord(List<Primary> recorded) {
    List<Primary> configured = recorded.stream().filter(this::isConfigured).toList();
    List<Primary> updated = applyRoles(configured);
    return updated.equals(configured)
        ? recorded
        : Stream.concat(updated.stream(), recorded.stream().filter(entry -> !isConfigured(entry)))
            .toList();
  }

  /** Tests whether a host was promoted from a standby of {@code accepted}. */
  boolean hasSuccessor(Primary accepted) {
    return listPrimaries().stream().anyMatch(primary -> isSuccessor(primary, accepted));
  }

  String describeRoles() {
    return rolesByHost.entrySet().stream()
        .map(
            entry ->
                switch (entry.getValue()) {
                  case HostRole.Writable _ -> entry.getKey() + " is a primary";
                  case HostRole.Standby _ -> entry.getKey() + " is a standby";
                  case HostRole.Unknown(String reason, _) -> reason;
                })
        .collect(Collectors.joining("; "));
  }

  private List<Primary> listPrimaryAddresses() {
    return rolesByHost.keySet().stream()
        .flatMap(host -> Stream.ofNullable(findPrimary(host)))
        .toList();
  }

  private List<Primary> applyRoles(List<Primary> recorded) {
    List<Primary> running = listPrimaryAddresses();
    if (listProcesses(recorded).size() == 1 && !running.isEmpty()) {
      Primary accepted = recorded.getFirst();
      if (running.stream().noneMatch(accepted::isSameProcess)
          && (recorded.stream().anyMatch(this::isContinued)
              || running.stream().allMatch(primary -> isSuccessor(primary, accepted)))) {
        return running;
      }
    }
    return Stream.concat(
            recorded.stream().filter(entry -> isRetained(entry, running)), running.stream())
        .distinct()
        .toList();
  }

  private boolean isRetained(Primary entry, List<Primary> running) {
    return running.stream().anyMatch(entry::isSameProcess)
        ? running.contains(entry) || findPrimary(entry.host()) == null
        : !isContinued(entry) && !isDemoted(entry, running);
  }

  /** Tests whether the primary at the address of {@code entry} can continue its history. */
  private boolean isContinued(Primary entry) {
    return findPrimary(entry.host()) instanceof Primary current && current.canContinue(entry);
  }

  static boolean isSuccessor(Primary candidate, Primary accepted) {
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

  /** Returns the first of {@code primaries} for each process. */
  static List<Primary> listProcesses(List<Primary> primaries) {
    List<Primary> distinct = new ArrayList<>();
    for (Primary primary : primaries) {
      if (distinct.stream().noneMatch(primary::isSameProcess)) {
        distinct.add(primary);
      }
    }
    return List.copyOf(distinct);
  }
}
