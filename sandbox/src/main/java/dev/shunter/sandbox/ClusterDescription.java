package dev.shunter.sandbox;

import dev.shunter.sandbox.support.SandboxException;
import java.util.List;

/** The content of cluster.json. */
public record ClusterDescription(
    List<PlannerDescription> planners, List<BackendDescription> backends) {
  public BackendDescription getBackend(String name) {
    return backends.stream()
        .filter(backend -> backend.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new SandboxException("unknown backend \"" + name + "\""));
  }
}
