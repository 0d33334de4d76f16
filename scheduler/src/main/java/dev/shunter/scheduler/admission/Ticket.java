package dev.shunter.scheduler.admission;

import java.util.concurrent.CompletableFuture;

/** One query, from its arrival to its release. Its {@link AdmissionQueue} guards the state. */
public final class Ticket {
  enum State {
    WAITING,
    RUNNING,
    RELEASED
  }

  final UserState user;
  final TemplateState template;
  final long arrivalNanos;
  final CompletableFuture<Boolean> grant = new CompletableFuture<>();
  State state = State.WAITING;
  long startNanos;

  Ticket(UserState user, TemplateState template, long arrivalNanos) {
    this.user = user;
    this.template = template;
    this.arrivalNanos = arrivalNanos;
  }

  /**
   * Returns the future that the queue completes with true to start the query, or with false to
   * refuse it.
   */
  public CompletableFuture<Boolean> getGrant() {
    return grant;
  }
}
