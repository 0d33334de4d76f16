package dev.shunter.pgcatalog;

import dev.shunter.access.User;
import java.util.List;
import java.util.function.Consumer;

/** The sessions of all reachable nodes. */
public interface ActivityDirectory {
  /** What to do with a session. */
  enum Action {
    LIST,
    CANCEL,
    TERMINATE
  }

  /**
   * Applies {@code action} and returns the sessions that it reached: any for an administrator, and
   * otherwise only those of {@code user}.
   *
   * @param processId the target of CANCEL and TERMINATE; LIST ignores it
   * @param warningListener receives a warning for each node that does not answer
   */
  List<SessionActivity> applyToSessions(
      User user, Action action, int processId, Consumer<String> warningListener);
}
