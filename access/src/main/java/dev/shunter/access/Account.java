package dev.shunter.access;

import dev.shunter.access.UsersFile.UserEntry;
import dev.shunter.catalog.AccountId;
import dev.shunter.catalog.store.CatalogFeature;
import dev.shunter.catalog.store.ExtendedEntry;
import java.time.Instant;
import java.util.List;

/**
 * A user with a password in Shunter.
 *
 * @param id see {@link AccountId}
 */
public record Account(String id, UserEntry entry) implements ExtendedEntry {
  @Override
  public List<CatalogFeature> listFeatures() {
    return GrantNames.listFeatures(entry.grants());
  }

  /** Returns the account of an entry of a users file, which has the same id on every planner. */
  public static Account convertFileEntry(String name, UserEntry entry) {
    return new Account(
        entry.findCreationTime() instanceof Instant createdAt
            ? AccountId.formatId(name, createdAt)
            : AccountId.formatVerifierId(name, entry.password().format()),
        entry.withGrants(entry.listEffectiveGrants()));
  }
}
