package dev.shunter.pgwire;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The stored form of a password for SCRAM-SHA-256 (RFC 5803), as in PostgreSQL's pg_authid. */
public final class ScramVerifier {
  static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  static final int SALT_BYTE_COUNT = 16;
  static final int DEFAULT_ITERATION_COUNT = 4096;
  private static final Pattern FORMAT =
      Pattern.compile(
          "SCRAM-SHA-256\\$([1-9][0-9]{0,7}):([A-Za-z0-9+/]+={0,2})"
              + "\\$([A-Za-z0-9+/]{43}=):([A-Za-z0-9+/]{43}=)");
  private static final SecureRandom RANDOM = new SecureRandom();

  final int iterationCount;
  final byte[] salt;
  final byte[] storedKey;
  final byte[] serverKey;

  ScramVerifier(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
    this.iterationCount = iterationCount;
    this.salt = salt;
    this.storedKey = storedKey;
    this.serverKey = serverKey;
  }

  /** Derives the verifier of a non-empty password, with a random salt. */
  public static ScramVerifier createFromPassword(String password) {
    byte[] salt = new byte[SALT_BYTE_COUNT];
    RANDOM.nextBytes(salt);
    return createFromPassword(password, salt);
  }

  /** Derives a reproducible verifier. A fixed {@code salt} suits only a random password. */
  public static ScramVerifier createFromPassword(String password, byte[] salt) {
    return derive(password, salt, DEFAULT_ITERATION_COUNT);
  }

  /**
   * Parses the output of {@link #format}.
   *
   * @throws IllegalArgumentException if {@code text} has another form
   */
  public static ScramVerifier parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected a verifier of the form SCRAM-SHA-256$ITERATIONS:SALT$STORED_KEY:SERVER_KEY");
    }
    Base64.Decoder decoder = Base64.getDecoder();
    return new ScramVerifier(
        Integer.parseInt(matcher.group(1)),
        decoder.decode(matcher.group(2)),
        decoder.decode(matcher.group(3)),
        decoder.decode(matcher.group(4)));
  }

  /** Returns {@code SCRAM-SHA-256$ITERATIONS:SALT$STORED_KEY:SERVER_KEY}. */
  public String format() {
    Base64.Encoder encoder = Base64.getEncoder();
    return "SCRAM-SHA-256$%s:%s$%s:%s"
        .formatted(
            iterationCount,
            encoder.encodeToString(salt),
            encoder.encodeToString(storedKey),
            encoder.encodeToString(serverKey));
  }

  public int getIterationCount() {
    return iterationCount;
  }

  /** Tests a password that arrived in clear text. */
  public boolean matchesPassword(String password) {
    return !password.isEmpty()
        && MessageDigest.isEqual(storedKey, derive(password, salt, iterationCount).storedKey);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ScramVerifier verifier && format().equals(verifier.format());
  }

  @Override
  public int hashCode() {
    return format().hashCode();
  }

  /** Omits the keys. */
  @Override
  public String toString() {
    return MECHANISM.getName();
  }

  private static ScramVerifier derive(String password, byte[] salt, int iterationCount) {
    byte[] saltedPassword =
        ScramFunctions.saltedPassword(
            MECHANISM,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            iterationCount);
    return new ScramVerifier(
        iterationCount,
        salt,
        ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, saltedPassword)),
        ScramFunctions.serverKey(MECHANISM, saltedPassword));
  }
}
