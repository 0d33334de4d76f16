package dev.shunter.cluster;

/** Intact data has a format that this release does not read. The node stops serving. */
public final class UnreadableDataException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public UnreadableDataException(String message) {
    super(message);
  }

  public UnreadableDataException(String message, Throwable cause) {
    super(message + ": " + cause.getMessage(), cause);
  }
}
