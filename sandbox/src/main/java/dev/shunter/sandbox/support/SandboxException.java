package dev.shunter.sandbox.support;

import org.jspecify.annotations.Nullable;

/** A failure whose message tells the user the cause without a stack trace. */
public final class SandboxException extends RuntimeException {
  public SandboxException(String message) {
    super(message);
  }

  public SandboxException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
