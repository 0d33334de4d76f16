package dev.shunter.sandbox.machine;

import java.util.List;

/**
 * One of the machines of a sandbox.
 *
 * @param roles {@link #PLANNERS}, {@link #REFERENCE} and the names of backends, as far as it runs
 *     them
 */
public record Machine(MachineMonitor monitor, List<String> roles) {
  public static final String PLANNERS = "planners";
  public static final String REFERENCE = "reference";
}
