package dev.shunter.server.membership;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.MemberStatus;
import dev.shunter.cluster.admin.ClusterAdmin;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks for {@code cluster status} that the loss of any one zone leaves a majority. */
public final class MemberZones {
  private static final String SERVICE = "zone.1";

  private MemberZones() {}

  public static void serveZone(ClusterNode<?> cluster, @Nullable String zone) {
    byte[] response = Objects.requireNonNullElse(zone, "").getBytes(StandardCharsets.UTF_8);
    cluster.registerOperatorService(SERVICE, _ -> response);
  }

  /** Returns the lines to print, which are none unless a member has a zone. */
  static List<String> checkZones(ClusterAdmin admin, List<MemberStatus> members) {
    Map<String, List<String>> namesByZone = new TreeMap<>();
    for (MemberStatus status : members) {
      namesByZone
          .computeIfAbsent(readZone(admin, status), _ -> new ArrayList<>())
          .add(status.member().name());
    }
    List<String> uncheckedNames = namesByZone.remove("");
    List<String> lines = new ArrayList<>();
    namesByZone.forEach(
        (zone, names) -> lines.add("zone " + zone + ": " + String.join(", ", names)));
    int majority = members.size() / 2 + 1;
    namesByZone.forEach(
        (zone, names) -> {
          int remainingCount = members.size() - names.size();
          if (remainingCount < majority) {
            lines.add(
                "warning: the loss of zone %s would leave %d of %d members, and a majority is %d"
                    .formatted(zone, remainingCount, members.size(), majority));
          }
        });
    if (uncheckedNames != null && !namesByZone.isEmpty()) {
      lines.add(
          "warning: the check of zones omits %s, whose node.zone is unset or could not be read"
              .formatted(String.join(", ", uncheckedNames)));
    }
    return lines;
  }

  /** Returns the empty string if the zone is unknown. */
  private static String readZone(ClusterAdmin admin, MemberStatus status) {
    if (status.state() == MemberStatus.State.UNREACHABLE) {
      return "";
    }
    try {
      return new String(
          admin.callService(status.member(), SERVICE, new byte[0]), StandardCharsets.UTF_8);
    } catch (IOException _) {
      // A member that is starting, or that runs an earlier release, lacks the service.
      return "";
    }
  }
}
