package dev.shunter.cluster.admin;

import java.io.IOException;

/** An operator's request that would fail again if it were retried. */
final class RefusedException extends IOException {
  private static final long serialVersionUID = 1L;

  RefusedException(String message) {
    super(message);
  }
}
