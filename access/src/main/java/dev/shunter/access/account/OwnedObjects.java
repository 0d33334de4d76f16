package dev.shunter.access.account;

import com.google.common.collect.Iterables;
import dev.shunter.access.UserDirectory;
import dev.shunter.catalog.AccountId;
import dev.shunter.catalog.store.CatalogTransaction;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;

/** Refuses the removal of a user or a role that still owns objects. Thread-safe. */
final class OwnedObjects {
  private static final int REPORTED_OBJECT_COUNT = 10;

  private final List<Function<CatalogTransaction, Stream<OwnedObject>>> sources =
      new CopyOnWriteArrayList<>();

  void addSource(Function<CatalogTransaction, Stream<OwnedObject>> source) {
    sources.add(source);
  }

  /**
   * Throws 2BP01 if one of {@code removedIds} owns an object after {@code transaction}.
   *
   * @param ignoresViewsOfUsers true for "user remove". Such views then fail with an error that
   *     names their owner, whereas a materialized view would silently keep its rows
   */
  void requireNoObjects(
      Set<String> removedIds,
      boolean ignoresViewsOfUsers,
      CatalogTransaction transaction,
      UserDirectory users) {
    for (String ownerId : removedIds) {
      Stream<OwnedObject> views =
          ignoresViewsOfUsers && !AccountId.isRoleId(ownerId)
              ? Stream.empty()
              : streamViews(transaction, users);
      List<String> descriptions =
          Stream.concat(views, sources.stream().flatMap(source -> source.apply(transaction)))
              .filter(object -> object.ownerId().equals(ownerId))
              .map(OwnedObject::description)
              .sorted()
              .toList();
      if (!descriptions.isEmpty()) {
        throw new SqlException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "role \"%s\" cannot be dropped because it owns %s%s"
                    .formatted(
                        AccountId.getUserName(ownerId),
                        String.join(", ", Iterables.limit(descriptions, REPORTED_OBJECT_COUNT)),
                        descriptions.size() > REPORTED_OBJECT_COUNT ? " and others" : ""))
            .withHint("First drop them, or run REASSIGN OWNED.");
      }
    }
  }

  private static Stream<OwnedObject> streamViews(
      CatalogTransaction transaction, UserDirectory users) {
    return transaction.getResultingEntries(StoredView.SECTION).entrySet().stream()
        .map(view -> new OwnedObject(view.getValue().resolveOwner(users), "view " + view.getKey()));
  }
}
