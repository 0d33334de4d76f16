package dev.shunter.access.view;

import com.google.common.collect.Maps;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.store.CatalogTransaction;
import dev.shunter.core.catalog.View;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sql.RelationName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One session's temporary views and uncommitted changes of the cluster's views. Only {@link
 * #getCatalog} is thread-safe.
 */
public final class SessionViews {
  private static final int ENTRY_BYTE_COUNT = 512;

  /**
   * What a transaction or savepoint restores. An empty value means that the view does not exist.
   *
   * @param expectedViews the cluster's views that {@code changes} replace or depend on, as the
   *     session saw them
   * @param droppedViews the cluster's views that were dropped, even if they were created again
   */
  public record State(
      Map<RelationName, Optional<View>> changes,
      Map<RelationName, Optional<View>> expectedViews,
      Set<RelationName> droppedViews,
      long definitionByteCount,
      int visibleViewCount) {
    /** Estimates the memory of the views and of the session's own catalog. */
    public long estimateByteCount() {
      return changes.isEmpty()
          ? 0
          : definitionByteCount + (long) ENTRY_BYTE_COUNT * (changes.size() + visibleViewCount);
    }
  }

  private record CachedCatalog(CatalogSnapshot shared, State state, CatalogSnapshot catalog) {}

  private final ViewStore store;
  private final Runnable accountCheck;
  private final UnaryOperator<CatalogSnapshot> tables;
  private volatile State state = new State(Map.of(), Map.of(), Set.of(), 0, 0);
  private volatile @Nullable CachedCatalog cache;

  /**
   * {@code accountCheck} throws if the session's account was removed. {@code tables} adds the
   * session's tables to a catalog.
   */
  public SessionViews(
      ViewStore store, Runnable accountCheck, UnaryOperator<CatalogSnapshot> tables) {
    this.tables = tables;
    this.accountCheck = accountCheck;
    this.store = store;
  }

  public CatalogSnapshot getCatalog() {
    return tables.apply(getViewCatalog());
  }

  @SuppressWarnings("ReferenceEquality")
  private CatalogSnapshot getViewCatalog() {
    ViewStore.Snapshot shared = store.getSnapshot();
    State current = state;
    if (current.changes().isEmpty()) {
      return shared.catalog();
    }
    CachedCatalog cached = cache;
    if (cached == null || cached.shared() != shared.catalog() || cached.state() != current) {
      cached =
          new CachedCatalog(
              shared.catalog(),
              current,
              shared.base().withCreatedViews(applyChanges(shared.views()).values()));
      cache = cached;
    }
    return cached.catalog();
  }

  public State getState() {
    return state;
  }

  public void restoreState(State earlier) {
    state = earlier;
    cache = null;
  }

  /** Tests whether a commit would change the cluster's views. */
  public boolean hasUncommittedChanges() {
    return !state.expectedViews().isEmpty();
  }

  /** Tests whether the transaction has created, changed or dropped a view of {@code name}. */
  public boolean hasUncommittedChange(RelationName name) {
    return !isTemporary(name) && state.changes().containsKey(name);
  }

  /** Tests whether the cluster has another view of {@code name} than the transaction replaces. */
  public boolean hasUnexpectedView(RelationName name) {
    return store.getSnapshot().views().get(name) instanceof View view
        && !Optional.of(view).equals(state.expectedViews().get(name));
  }

  /** Drops the temporary views that depend on {@code names}, also through others. */
  public void dropTemporaryDependents(Set<RelationName> names) {
    Set<RelationName> dropped = names;
    while (!dropped.isEmpty()) {
      Set<RelationName> sources = dropped;
      Set<RelationName> dependents =
          Maps.filterValues(
                  state.changes(),
                  view ->
                      view.stream()
                          .flatMap(SessionViews::streamDependencies)
                          .anyMatch(sources::contains))
              .keySet();
      retainChanges(name -> !dependents.contains(name), state.expectedViews());
      dropped = dependents;
    }
  }

  public void dropTemporaryViews() {
    retainChanges(name -> !isTemporary(name), state.expectedViews());
  }

  /**
   * Adds the changes of the cluster's views to {@code transaction}, or throws 40001 if they
   * conflict with another session's.
   */
  public void writeChanges(CatalogTransaction transaction) {
    if (hasUncommittedChanges()) {
      store.writeChanges(
          Maps.filterKeys(state.changes(), name -> !isTemporary(name)),
          this::checkConflicts,
          transaction);
    }
  }

  /** Forgets the changes of {@link #writeChanges}, which are committed. */
  public void finishCommit() {
    retainChanges(SessionViews::isTemporary, Map.of());
  }

  /** Returns the created views that this session sees. */
  public Map<RelationName, View> listViews() {
    return applyChanges(store.getSnapshot().views());
  }

  /**
   * Creates, replaces or, if {@code view} is null, drops a view, as decided on {@code seenViews}.
   */
  public void changeView(
      RelationName name, @Nullable View view, Map<RelationName, View> seenViews) {
    changeViews(Map.of(name, Optional.ofNullable(view)), seenViews);
  }

  /** As {@link #changeView}, for several views at once; an empty value drops one. */
  public void changeViews(
      Map<RelationName, Optional<View>> views, Map<RelationName, View> seenViews) {
    Map<RelationName, Optional<View>> expectedViews = new HashMap<>(state.expectedViews());
    Map<RelationName, Optional<View>> changes = new HashMap<>(state.changes());
    Set<RelationName> droppedViews = new HashSet<>(state.droppedViews());
    long byteCount = state.definitionByteCount();
    for (Map.Entry<RelationName, Optional<View>> entry : views.entrySet()) {
      RelationName name = entry.getKey();
      Optional<View> view = entry.getValue();
      if (!isTemporary(name)) {
        store.requireWritable();
        Stream.concat(Stream.of(name), view.stream().flatMap(SessionViews::streamDependencies))
            .forEach(
                seen -> expectedViews.putIfAbsent(seen, Optional.ofNullable(seenViews.get(seen))));
      }
      byteCount += countBytes(view) - countBytes(changes.getOrDefault(name, Optional.empty()));
      if (view.isEmpty() && isTemporary(name)) {
        changes.remove(name);
      } else {
        changes.put(name, view);
      }
      if (view.isEmpty() && !isTemporary(name)) {
        droppedViews.add(name);
      }
    }
    restoreState(new State(changes, expectedViews, droppedViews, byteCount, seenViews.size()));
  }

  /** Throws 40001 if another session has dropped or renamed the view {@code name}. */
  public void requireView(RelationName name) {
    if (!hasUncommittedChange(name) && !store.getSnapshot().views().containsKey(name)) {
      throw createConflictError(name);
    }
  }

  public static boolean isTemporary(RelationName name) {
    return name.schema().equals(View.TEMPORARY_SCHEMA);
  }

  public static Stream<RelationName> streamDependencies(View view) {
    return Objects.requireNonNull(view.creation()).dependencies().stream()
        .map(dependency -> new RelationName(dependency.schema(), dependency.name()));
  }

  private void checkConflicts(Map<RelationName, View> sharedViews) {
    accountCheck.run();
    Stream<RelationName> changedViews =
        state.expectedViews().entrySet().stream()
            .filter(
                expected ->
                    !expected
                        .getValue()
                        .equals(Optional.ofNullable(sharedViews.get(expected.getKey()))))
            .map(Map.Entry::getKey);
    Stream<RelationName> droppedDependencies =
        Maps.filterKeys(sharedViews, name -> !state.changes().containsKey(name)).values().stream()
            .flatMap(SessionViews::streamDependencies)
            .filter(state.droppedViews()::contains);
    if (Stream.concat(changedViews, droppedDependencies).findFirst().orElse(null)
        instanceof RelationName name) {
      throw createConflictError(name);
    }
  }

  private static SqlException createConflictError(RelationName name) {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "view \"" + name + "\" or a view that depends on it was changed concurrently")
        .withHint("Retry the transaction.");
  }

  private Map<RelationName, View> applyChanges(Map<RelationName, View> sharedViews) {
    Map<RelationName, View> views = new HashMap<>(sharedViews);
    state.changes().forEach((name, view) -> views.compute(name, (_, _) -> view.orElse(null)));
    return views;
  }

  private void retainChanges(
      Predicate<RelationName> isRetained, Map<RelationName, Optional<View>> expectedViews) {
    Map<RelationName, Optional<View>> changes =
        Map.copyOf(Maps.filterKeys(state.changes(), isRetained::test));
    restoreState(
        new State(
            changes,
            expectedViews,
            expectedViews.isEmpty() ? Set.of() : state.droppedViews(),
            changes.values().stream().mapToLong(SessionViews::countBytes).sum(),
            state.visibleViewCount()));
  }

  private static long countBytes(Optional<View> view) {
    return view.map(
            present -> 2L * (present.toString().length() + present.comments().toString().length()))
        .orElse(0L);
  }
}
