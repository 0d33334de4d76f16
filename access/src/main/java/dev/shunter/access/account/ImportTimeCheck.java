package dev.shunter.access.account;

import dev.shunter.access.Account;
import dev.shunter.access.UsersFile.UserEntry;
import dev.shunter.access.UsersFileTimes;
import dev.shunter.catalog.store.CatalogTransaction;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the edits of an import that come from a file older than those of the previous import. The
 * users file and the secret files are compared separately, since either can be replaced alone.
 */
final class ImportTimeCheck {
  private static final String SECRETS_KEY = "secret_files";

  private final CatalogTransaction transaction;
  private final UsersFileTimes times;
  private final Instant now = Instant.now();
  private final @Nullable Instant lastModifiedAt;
  private final @Nullable Instant lastSecretTime;

  /**
   * Compares {@code times} with the stored ones, or with {@code fallbackTimes} where the release
   * that made the previous import stored none.
   */
  ImportTimeCheck(
      CatalogTransaction transaction, UsersFileTimes times, UsersFileTimes fallbackTimes) {
    this.transaction = transaction;
    this.times = times;
    Map<String, Instant> stored = transaction.getEntries(AccountCatalog.IMPORT_TIMES);
    lastModifiedAt =
        stored.get(AccountCatalog.IMPORT_KEY) instanceof Instant time
            ? time
            : fallbackTimes.modifiedAt();
    lastSecretTime =
        stored.get(SECRETS_KEY) instanceof Instant time
            ? time
            : fallbackTimes.findLatestSecretTime();
  }

  /** Returns the reasons to refuse the edits {@code labels} of a file with {@code accounts}. */
  List<String> findProblems(
      Set<String> labels, Map<String, Account> accounts, AccountCatalog catalog) {
    List<String> problems = new ArrayList<>();
    Set<String> fileLabels = new TreeSet<>(labels);
    accounts.forEach(
        (name, account) -> {
          String label = EntryDigests.formatUserLabel(name);
          Instant secretTime = times.secretTimes().get(name);
          Account existing = catalog.accounts().get(name);
          if (secretTime == null
              || existing == null
              || !labels.contains(label)
              || existing.entry().password().format().equals(account.entry().password().format())) {
            return;
          }
          if (isOutdated(secretTime, lastSecretTime)) {
            problems.add(
                "the secret file of %s is older than the last imported secret files (%s, %s), so it may be an outdated copy that would restore a password: replace it with the imported one, or save it again if that is intended"
                    .formatted(label, secretTime, lastSecretTime));
          } else if (lastModifiedAt != null
              && secretTime.isAfter(lastModifiedAt)
              && differsOnlyInPassword(account, existing)) {
            fileLabels.remove(label);
          }
        });
    if (isOutdated(times.modifiedAt(), lastModifiedAt) && !fileLabels.isEmpty()) {
      problems.add(
          "the file is older than the last imported one (%s, %s), so it may be an outdated copy that would undo the changes of %s: replace it with that file, or save it again if that is intended"
              .formatted(times.modifiedAt(), lastModifiedAt, String.join(", ", fileLabels)));
    }
    return problems;
  }

  /** Adds the times for the next import to the transaction. */
  void writeTimes() {
    writeTime(AccountCatalog.IMPORT_KEY, times.modifiedAt(), lastModifiedAt);
    writeTime(SECRETS_KEY, times.findLatestSecretTime(), lastSecretTime);
  }

  /** The return to an older file outdates every copy of the newer one. */
  private void writeTime(String key, @Nullable Instant time, @Nullable Instant lastTime) {
    if (time != null) {
      transaction.putEntry(
          AccountCatalog.IMPORT_TIMES, key, isOutdated(time, lastTime) ? now : time);
    }
  }

  /** A {@code lastTime} in the future came from a wrong clock. */
  private boolean isOutdated(@Nullable Instant time, @Nullable Instant lastTime) {
    return time != null && lastTime != null && time.isBefore(lastTime) && !lastTime.isAfter(now);
  }

  private static boolean differsOnlyInPassword(Account account, Account existing) {
    UserEntry entry = account.entry().withPassword(existing.entry().password());
    return EntryDigests.computeUserDigest(new Account(account.id(), entry))
        .equals(EntryDigests.computeUserDigest(existing));
  }
}
