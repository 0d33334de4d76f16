package dev.shunter.planner.search;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How plans are chosen: the value of {@code shunter.policy}.
 *
 * @param candidateNumber for {@link Kind#CANDIDATE}, the zero-based index in the wide enumeration;
 *     for {@link Kind#RANDOM}, the seed, or 0 for a new one in each search
 */
public record Policy(Kind kind, int candidateNumber) {
  public static final Policy LEARNED = new Policy(Kind.LEARNED, 0);

  private static final Pattern SYNTAX =
      Pattern.compile(
          "learned|pull|push|bind|ordered|prior|frozen|pinned|local|random|(candidate|random):(\\d{1,6})");

  /** Every kind but {@link #LEARNED} is diagnostic: its runs are logged and train nothing. */
  public enum Kind {
    LEARNED,
    /** Only filters and projections are pushed. */
    PULL,
    /** The largest subtrees are pushed. */
    PUSH,
    /** As {@link #PUSH}, and keys are sent wherever possible. */
    BIND,
    /** As {@link #BIND}, with the tables in the order of the FROM clause. */
    ORDERED,
    /** The full search with an untrained model. */
    PRIOR,
    /** The best-known plans of the model at the session's first query under this policy. */
    FROZEN,
    /** The fastest measured plan of the current model, without a timeout; the reference of P3. */
    PINNED,
    /** The local plan at any cost; if copies do not cover the query, as {@link #PINNED}. */
    LOCAL,
    /** A random valid plan that is expected to stay within the row cap. */
    RANDOM,
    /** One plan of a wide enumeration, for finding the fastest plan by trying each. */
    CANDIDATE;

    /** Fixed policies measure the backends, so they read no table copies. */
    public boolean readsCopies() {
      return usesLocalPlans() || this == RANDOM || this == CANDIDATE;
    }

    public boolean usesLocalPlans() {
      return this == LEARNED || this == FROZEN || this == PINNED || this == LOCAL;
    }
  }

  public static Policy parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "invalid value for parameter \"shunter.policy\": \"" + text + "\"")
          .withHint(
              "Available values: learned, pull, push, bind, ordered, prior, frozen, pinned, local, random, random:N, candidate:N.");
    }
    return matcher.group(1) == null
        ? new Policy(Kind.valueOf(matcher.group().toUpperCase(Locale.ROOT)), 0)
        : new Policy(
            Kind.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)),
            Integer.parseInt(matcher.group(2)));
  }

  @Override
  public String toString() {
    return kind.name().toLowerCase(Locale.ROOT)
        + (kind == Kind.CANDIDATE || candidateNumber > 0 ? ":" + candidateNumber : "");
  }
}
