package dev.shunter.segments.replication;

import com.google.common.collect.Comparators;
import dev.shunter.core.connector.CopySource;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.TableVersion;
import dev.shunter.segments.table.VersionName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The answers that a replica has received for one round. Not thread-safe. */
final class ReceivedRound {
  /** How a round serves a set of scopes, from the best to the worst. */
  enum Outcome {
    FINAL,
    PENDING,
    /** Only a later round can serve it. */
    SKIPPED,
    UNANSWERED
  }

  private static final List<Region> WHOLE_TABLE = List.of(Region.WHOLE_TABLE);

  /** {@code version} is the table's latest at the time of the answer. */
  private record Entry(Answer answer, @Nullable TableVersion version) {}

  private final Map<CopySource.Scope, Entry> entries = new HashMap<>();
  final long lastRequestId;

  ReceivedRound(long lastRequestId) {
    this.lastRequestId = lastRequestId;
  }

  /**
   * Adds or replaces the answer for {@code scope}.
   *
   * @throws IllegalStateException if it names another version than {@code latestVersion}
   */
  void addAnswer(CopySource.Scope scope, Answer answer, @Nullable TableVersion latestVersion) {
    VersionName latestName = latestVersion == null ? null : latestVersion.name();
    if (answer instanceof Answer.Versioned versioned && !versioned.version().equals(latestName)) {
      throw new IllegalStateException(
          "a round names %s of %s, but the replica has %s"
              .formatted(versioned.version(), scope.table(), latestName));
    }
    entries.put(scope, new Entry(answer, latestVersion));
  }

  Outcome findOutcome(Set<CopySource.Scope> scopes) {
    Outcome worst = Outcome.FINAL;
    for (CopySource.Scope scope : scopes) {
      worst = Comparators.max(worst, findOutcome(entries.get(scope), scopes));
    }
    return worst;
  }

  /** Requires an answer for each of {@code scopes}. A skipped table is wholly pending. */
  PinnedRound pinVersions(Set<CopySource.Scope> scopes) {
    Map<CopySource.Scope, PinnedRound.Pin> pins = HashMap.newHashMap(scopes.size());
    for (CopySource.Scope scope : scopes) {
      Entry entry = Objects.requireNonNull(entries.get(scope));
      if (entry.version != null && entry.answer != Answer.Absent.UNAVAILABLE) {
        pins.put(
            scope,
            new PinnedRound.Pin(
                entry.version,
                findOutcome(entry, scopes) != Outcome.SKIPPED
                        && entry.answer instanceof Answer.Versioned versioned
                    ? versioned.pendingRanges()
                    : WHOLE_TABLE));
      }
    }
    return new PinnedRound(pins);
  }

  private static Outcome findOutcome(@Nullable Entry entry, Set<CopySource.Scope> scopes) {
    if (entry == null) {
      return Outcome.UNANSWERED;
    }
    return switch (entry.answer) {
      case Answer.Versioned versioned when scopes.size() > 1 && !versioned.isJoint() ->
          Outcome.SKIPPED;
      case Answer.Current _ -> Outcome.FINAL;
      case Answer.Pending _ -> Outcome.PENDING;
      case Answer.Absent absent ->
          absent == Answer.Absent.SKIPPED ? Outcome.SKIPPED : Outcome.FINAL;
    };
  }
}
