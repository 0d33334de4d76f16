package dev.shunter.catalog.backend;

/**
 * A valid configuration would break a backend or a view that works. The cause may lie in the
 * backend, such as a password that is not yet active, so the reload is worth repeating.
 */
public final class ReloadRejectedException extends RuntimeException {
  ReloadRejectedException(String key, String reason) {
    super(key + " works, but would not with the new configuration: " + reason);
  }
}
