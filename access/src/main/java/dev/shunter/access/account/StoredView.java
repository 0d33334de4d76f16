package dev.shunter.access.account;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.shunter.access.UserDirectory;
import dev.shunter.catalog.AccountId;
import dev.shunter.catalog.store.CatalogFeature;
import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.catalog.store.ExtendedEntry;
import dev.shunter.cluster.Protocol;
import dev.shunter.core.catalog.View;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a created {@link View}. A planner ignores a property that it does not know.
 *
 * @param isOwnerExact whether the owner is known to be an account id, so that a plain name means an
 *     account without {@code created_at}
 * @param isBarrierDisabled whether {@code security_barrier} is false. An earlier release ignores it
 *     and keeps the barrier, which returns the same rows
 * @param formatVersion 0 in a view that a release up to 38670cd3 stored
 */
public record StoredView(
    String schema,
    String name,
    String definition,
    View.Creation creation,
    boolean isOwnerExact,
    boolean isBarrierDisabled,
    int formatVersion,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable Map<String, String> comments)
    implements ExtendedEntry {

  public static final CatalogSection<StoredView> SECTION =
      new CatalogSection<>(CatalogSection.VIEWS_NAME, StoredView.class, 64 << 20, Protocol.VIEWS);

  private static final int FORMAT_VERSION = 1;

  /** A member that cannot read this model format knows no {@link AccountId}. */
  private static final int ACCOUNT_ID_FORMAT = 4;

  /**
   * Returns the stored form of {@code view}. Its owner is a plain name while a member knows no
   * other owners, provided that {@link #resolveOwner} restores the account.
   */
  public static StoredView convertView(View view, UserDirectory users, int writeFormat) {
    String owner = Objects.requireNonNull(view.creation()).owner();
    StoredView plainView = create(view, AccountId.getUserName(owner), false);
    return writeFormat < ACCOUNT_ID_FORMAT
            && !AccountId.isPlainName(owner)
            && plainView.resolveOwner(users).equals(owner)
        ? plainView
        : create(view, owner, users.isPasswordRequired());
  }

  /** Returns the view, with the id that its owner has in {@code users}. */
  public View resolveView(UserDirectory users) {
    return new View(
        schema,
        name,
        definition,
        creation.withOwner(resolveOwner(users)),
        !isBarrierDisabled,
        Objects.requireNonNullElse(comments, Map.of()));
  }

  /** A dependency on a saved table needs no entry, since that table has required the protocol. */
  @Override
  public List<CatalogFeature> listFeatures() {
    List<CatalogFeature> features = new ArrayList<>(0);
    if (AccountId.isRoleId(creation.owner())) {
      features.add(new CatalogFeature("the views of roles", Protocol.SAVED_TABLES));
    }
    if (comments != null && !comments.isEmpty()) {
      features.add(new CatalogFeature("comments on views", Protocol.SAVED_TABLES));
    }
    if (creation.isDayFirst()) {
      features.add(new CatalogFeature("views with DateStyle DMY", Protocol.SAVED_TABLES));
    }
    return features;
  }

  public String resolveOwner(UserDirectory users) {
    return users.resolveOwner(
        creation.owner(),
        isOwnerExact,
        Instant.EPOCH.plus(creation.timeMicros(), ChronoUnit.MICROS));
  }

  private static StoredView create(View view, String owner, boolean isOwnerExact) {
    return new StoredView(
        view.schema(),
        view.name(),
        view.definition(),
        Objects.requireNonNull(view.creation()).withOwner(owner),
        isOwnerExact,
        !view.isSecurityBarrier(),
        FORMAT_VERSION,
        view.comments());
  }
}
