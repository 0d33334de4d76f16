package dev.shunter.tables.workspace;

import com.google.common.collect.Sets;
import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.cluster.Protocol;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the catalog stores about the workspace. Files are deleted by epochs instead of by time, so
 * that a paused writer cannot commit a file that was deleted meanwhile.
 *
 * @param epoch part of the name of each new file; it advances before files are deleted
 * @param generation part of the directory's name; it changes if another cluster uses the directory
 * @param claims the names of this cluster's claim files, each committed before it is written
 */
record WorkspaceState(long epoch, String generation, Set<String> claims) {
  static final CatalogSection<WorkspaceState> SECTION =
      new CatalogSection<>("workspaces", WorkspaceState.class, 1 << 20, Protocol.SAVED_TABLES);
  static final String KEY = "default";
  static final String TABLE_EXTENSION = "parquet";
  static final String CLAIM_EXTENSION = "claim";

  private static final int OPEN_EPOCH_COUNT = 3;
  private static final Pattern FILE_NAME = Pattern.compile(".*/(\\d{1,18})-[-0-9a-f]{36}\\.(\\w+)");

  static WorkspaceState getFrom(Map<String, WorkspaceState> entries) {
    return entries.getOrDefault(KEY, new WorkspaceState(0, "0", Set.of()));
  }

  String formatDirectory(String logId) {
    return logId + "-" + generation;
  }

  String createFileName(String logId, String extension) {
    return "%s/%d-%s.%s".formatted(formatDirectory(logId), epoch, UUID.randomUUID(), extension);
  }

  /** Tests whether {@link #createFileName} could have returned {@code name}. */
  static boolean isGeneratedName(String name, String extension) {
    Matcher matcher = FILE_NAME.matcher(name);
    return matcher.matches() && matcher.group(2).equals(extension);
  }

  /** Tests whether no transaction can add the file {@code name} to a table anymore. */
  boolean isExpired(String name) {
    Matcher matcher = FILE_NAME.matcher(name);
    return matcher.matches() && Long.parseLong(matcher.group(1)) <= epoch - OPEN_EPOCH_COUNT;
  }

  WorkspaceState withClaim(String name) {
    return new WorkspaceState(epoch, generation, Sets.union(claims, Set.of(name)).immutableCopy());
  }

  /** Returns the next epoch's state, without the expired claims that {@code listedNames} lacks. */
  WorkspaceState advanceEpoch(Set<String> listedNames) {
    return new WorkspaceState(
        epoch + 1,
        generation,
        Set.copyOf(Sets.filter(claims, name -> listedNames.contains(name) || !isExpired(name))));
  }

  WorkspaceState withNewGeneration() {
    return new WorkspaceState(epoch, UUID.randomUUID().toString(), Set.of());
  }
}
