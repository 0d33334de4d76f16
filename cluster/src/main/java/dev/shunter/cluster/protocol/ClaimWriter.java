package dev.shunter.cluster.protocol;

/** Copies the claims of the {@link ProcessRegistry} to the disk, with one write at a time. */
final class ClaimWriter {
  private final Environment environment;
  private long durableRevision;
  private boolean isWriting;

  ClaimWriter(Environment environment) {
    this.environment = environment;
  }

  boolean areClaimsDurable() {
    return durableRevision == environment.getProcessRegistry().getRevision();
  }

  void writeChangedClaims() {
    if (isWriting || areClaimsDurable()) {
      return;
    }
    isWriting = true;
    ProcessRegistry registry = environment.getProcessRegistry();
    long revision = registry.getRevision();
    environment.writeClaims(
        registry.createStoredClaims(),
        () -> {
          durableRevision = revision;
          isWriting = false;
          writeChangedClaims();
        });
  }
}
