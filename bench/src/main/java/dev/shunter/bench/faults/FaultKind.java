package dev.shunter.bench.faults;

import java.util.List;
import java.util.Locale;

/** The faults that a run can inject. A minority is the largest one, and includes the leader. */
enum FaultKind {
  KILL_MINORITY(Scope.MINORITY),
  PAUSE_MINORITY(Scope.MINORITY),
  /** An orderly shutdown and a restart. */
  STOP_MINORITY(Scope.MINORITY),
  /** A kill, and a restart on an earlier copy of the data directory. */
  OLD_DISK(Scope.MINORITY),
  EMPTY_DISK(Scope.MINORITY),
  /** A kill, and a restart after random bytes were written into half of the files. */
  CORRUPT_DISK(Scope.MINORITY),
  /** Every write to a file fails, through a file size limit of 0. */
  FULL_DISK(Scope.MINORITY),
  /** Stops the next planner in rotation and starts it with this release, which may upgrade it. */
  RESTART_PLANNER(Scope.PLANNER),
  KILL_MAJORITY(Scope.MAJORITY),
  /** For the remaining planners, this equals a partition in which they are the minority. */
  PAUSE_MAJORITY(Scope.MAJORITY),
  KILL_ALL(Scope.ALL),
  /** All planners are killed, and a minority restarts with empty disks. */
  KILL_ALL_EMPTY_DISK(Scope.ALL),
  KILL_BACKEND(Scope.BACKEND),
  /** An orderly shutdown and a restart. */
  STOP_BACKEND(Scope.BACKEND),
  PAUSE_BACKEND(Scope.BACKEND),
  /** The backend runs, but its proxy forwards nothing. */
  PARTITION_BACKEND(Scope.BACKEND);

  /** The processes that a fault affects. */
  enum Scope {
    PLANNER,
    MINORITY,
    MAJORITY,
    ALL,
    BACKEND
  }

  private final Scope scope;

  FaultKind(Scope scope) {
    this.scope = scope;
  }

  Scope getScope() {
    return scope;
  }

  boolean destroysData() {
    return List.of(OLD_DISK, EMPTY_DISK, CORRUPT_DISK, KILL_ALL_EMPTY_DISK).contains(this);
  }

  Fault createFault(List<String> processes, int plannerCount) {
    List<String> none = List.of();
    return switch (this) {
      case FULL_DISK -> new Fault(toString(), none, none, processes, plannerCount);
      case PARTITION_BACKEND -> new Fault(toString(), none, processes, none, plannerCount);
      default -> new Fault(toString(), processes, none, none, plannerCount);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
