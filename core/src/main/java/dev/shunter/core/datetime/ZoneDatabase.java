package dev.shunter.core.datetime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The release of the IANA time zone database that Shunter includes, in the files that PostgreSQL
 * reads too. {@code bin/shunter} makes it the default provider of {@code java.time}, so that no
 * answer depends on the age of a planner's JDK; {@code bin/update-time-zones} replaces it.
 */
public final class ZoneDatabase extends ZoneRulesProvider {
  /** A class of its own, since the JDK creates the provider while it initializes its superclass. */
  static final class Archive {
    private static final Map<String, byte[]> FILES_BY_ZONE = readFiles();
    private static final Map<String, ZoneFile> PARSED_FILES = new ConcurrentHashMap<>();

    private Archive() {}

    static @Nullable ZoneFile findZone(String zoneId) {
      byte[] bytes = FILES_BY_ZONE.get(zoneId);
      return bytes == null ? null : PARSED_FILES.computeIfAbsent(zoneId, _ -> new ZoneFile(bytes));
    }

    private static Map<String, byte[]> readFiles() {
      Map<String, byte[]> files = new HashMap<>();
      try (ZipInputStream input =
          new ZipInputStream(
              Objects.requireNonNull(Archive.class.getResourceAsStream("zoneinfo.zip")))) {
        for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
          files.put(entry.getName(), input.readAllBytes());
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      return Map.copyOf(files);
    }
  }

  @Override
  protected Set<String> provideZoneIds() {
    return Archive.FILES_BY_ZONE.keySet();
  }

  @Override
  protected ZoneRules provideRules(String zoneId, boolean forCaching) {
    return Objects.requireNonNull(Archive.findZone(zoneId), zoneId).getRules();
  }

  @Override
  protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
    return new TreeMap<>(Map.of("included", provideRules(zoneId, false)));
  }
}
