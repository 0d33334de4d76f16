package dev.shunter.catalog.backend;

import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.ExposedName;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;

/** Asks one backend whether it has relations. Thread-safe. */
final class RelationSearch {
  private final String backendName;
  private final SharedSearch<ExposedName> search;

  /**
   * @param search returns the existing ones among the given names
   */
  RelationSearch(String backendName, UnaryOperator<Set<ExposedName>> search) {
    this.backendName = backendName;
    this.search = new SharedSearch<>(search);
  }

  /**
   * Returns whether a search that starts after this call finds {@code name}. Fails with HV00N if
   * that search fails, or exceeds the timeout.
   */
  CompletableFuture<Boolean> requestSearch(ExposedName name) {
    return search
        .requestSearch(Set.of(name))
        .exceptionally(
            failure -> {
              throw createRefusal(
                  backendName,
                  name,
                  failure instanceof TimeoutException
                      ? "no response within 3 s"
                      : ManagedBackend.describeFailure(
                          Objects.requireNonNullElse(failure.getCause(), failure)));
            });
  }

  static BackendUnavailableException createRefusal(
      String backendName, ExposedName name, String reason) {
    var refusal = new BackendUnavailableException(backendName, reason, null);
    refusal.withHint(
        "The search path needs it to tell whether the schema %s has a relation \"%s\". Qualify the name with its schema."
            .formatted(name.schema(), name.name()));
    return refusal;
  }
}
