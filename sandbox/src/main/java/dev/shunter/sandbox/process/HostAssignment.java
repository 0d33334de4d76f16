package dev.shunter.sandbox.process;

import java.util.List;

/**
 * The machines of a sandbox. Planners and backends are assigned to their hosts in rotation, and
 * each machine starts its own processes.
 *
 * @param localHost the name under which this machine appears in the lists
 */
public record HostAssignment(
    List<String> plannerHosts, List<String> backendHosts, String localHost) {
  public static final String LOOPBACK_HOST = "127.0.0.1";
  public static final HostAssignment LOOPBACK =
      new HostAssignment(List.of(LOOPBACK_HOST), List.of(LOOPBACK_HOST), LOOPBACK_HOST);

  public String getPlannerHost(int plannerIndex) {
    return plannerHosts.get(plannerIndex % plannerHosts.size());
  }

  public String getBackendHost(int backendIndex) {
    return backendHosts.get(backendIndex % backendHosts.size());
  }
}
