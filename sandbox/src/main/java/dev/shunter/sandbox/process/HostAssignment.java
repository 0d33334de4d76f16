package dev.shunter.sandbox.process;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The machines of a sandbox. Planners and backends are assigned to their hosts in rotation, and
 * each machine starts its own processes.
 *
 * @param localHost the name under which this machine appears in the lists
 * @param referenceHost the machine of a lasting reference database, or null for none
 */
public record HostAssignment(
    List<String> plannerHosts,
    List<String> backendHosts,
    String localHost,
    @Nullable String referenceHost) {
  public static final String LOOPBACK_HOST = "127.0.0.1";
  public static final HostAssignment LOOPBACK =
      new HostAssignment(List.of(LOOPBACK_HOST), List.of(LOOPBACK_HOST), LOOPBACK_HOST, null);

  public boolean hasSeveralHosts() {
    return Stream.of(plannerHosts, backendHosts, Collections.singletonList(referenceHost))
        .flatMap(List::stream)
        .anyMatch(host -> host != null && !host.equals(localHost));
  }

  public String getPlannerHost(int plannerIndex) {
    return plannerHosts.get(plannerIndex % plannerHosts.size());
  }

  public String getBackendHost(int backendIndex) {
    return backendHosts.get(backendIndex % backendHosts.size());
  }
}
