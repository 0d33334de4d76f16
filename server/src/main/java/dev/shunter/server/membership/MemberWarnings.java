package dev.shunter.server.membership;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.MemberStatus;
import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.peers.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The problems of each member that {@code cluster status} prints, such as an unloaded edit. */
public final class MemberWarnings {
  private static final String SERVICE = "warnings.1";

  private MemberWarnings() {}

  public static void serveWarnings(ClusterNode<?> cluster, Supplier<List<String>> warnings) {
    cluster.registerOperatorService(SERVICE, _ -> Json.encodeValue(warnings.get()));
  }

  static List<String> readWarnings(ClusterAdmin admin, List<MemberStatus> members) {
    List<String> lines = new ArrayList<>();
    for (MemberStatus status : members) {
      try {
        if (status.state() != MemberStatus.State.UNREACHABLE) {
          byte[] response = admin.callService(status.member(), SERVICE, new byte[0]);
          for (String warning : Json.decodeValue(response, String[].class)) {
            lines.add("warning: " + status.member().name() + ": " + warning);
          }
        }
      } catch (IOException _) {
        // A member that is starting, or that runs an earlier release, lacks the service.
      }
    }
    return lines;
  }
}
