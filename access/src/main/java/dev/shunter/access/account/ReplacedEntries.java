package dev.shunter.access.account;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.shunter.access.Account;
import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.access.UsersFile.UserEntry;
import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.catalog.store.CatalogTransaction;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * The entries of earlier imports that a later import has replaced. A file that has one again may be
 * an outdated copy, so it may only revoke.
 */
final class ReplacedEntries {
  private static final CatalogSection<Boolean> SECTION =
      new CatalogSection<>("replaced_entries", Boolean.class, 8 << 20);

  private ReplacedEntries() {}

  static void recordImport(
      EntryDigests previous, EntryDigests next, CatalogTransaction transaction) {
    Sets.difference(previous.digestsByLabel().entrySet(), next.digestsByLabel().entrySet())
        .forEach(entry -> transaction.putEntry(SECTION, computeKey(entry), true));
  }

  /** Returns the labels of the replaced entries of a file that do more than to revoke. */
  static Set<String> findOutdatedLabels(
      Map<String, Account> accounts, Map<String, RoleEntry> roles, CatalogTransaction transaction) {
    Set<String> keys = transaction.getEntries(SECTION).keySet();
    Set<String> labels = new TreeSet<>();
    EntryDigests.compute(accounts, roles).digestsByLabel().entrySet().stream()
        .filter(entry -> keys.contains(computeKey(entry)))
        .forEach(entry -> labels.add(entry.getKey()));
    AccountCatalog catalog = AccountCatalog.read(transaction);
    accounts.forEach(
        (name, account) -> {
          if (catalog.accounts().get(name) instanceof Account committed
              && isRevocation(committed.entry(), account.entry())) {
            labels.remove(EntryDigests.formatUserLabel(name));
          }
        });
    roles.forEach(
        (name, role) -> {
          if (catalog.roles().get(name) instanceof RoleEntry committed
              && isRevocation(committed, role)) {
            labels.remove(EntryDigests.formatRoleLabel(name));
          }
        });
    return labels;
  }

  private static boolean isRevocation(UserEntry committed, UserEntry next) {
    return committed.password().equals(next.password())
        && (committed.administrator() || !next.administrator())
        && committed.roles().containsAll(next.roles())
        && committed.grants().containsAll(next.grants())
        && Objects.equals(committed.connectionLimit(), next.connectionLimit());
  }

  private static boolean isRevocation(RoleEntry committed, RoleEntry next) {
    return committed.grants().containsAll(next.grants())
        && Objects.equals(committed.statementTimeout(), next.statementTimeout())
        && Objects.equals(committed.concurrentQueries(), next.concurrentQueries())
        && Objects.equals(committed.queueShare(), next.queueShare());
  }

  private static String computeKey(Map.Entry<String, String> entry) {
    return Long.toHexString(
        Hashing.sha256().hashUnencodedChars(entry.getKey() + entry.getValue()).asLong());
  }
}
