package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.support.LocalFiles;
import java.util.List;
import java.util.Locale;

/**
 * An engine of which engine-versions.txt lists the tested versions, from the oldest to the newest.
 */
public enum VersionedEngine {
  POSTGRESQL,
  MYSQL,
  MONGODB,
  NEO4J;

  /** Returns the system property that selects the version of new servers. */
  public String getPropertyName() {
    return "shunter.version." + getPackageName();
  }

  public String getSelectedVersion() {
    return System.getProperty(getPropertyName(), getNewestVersion());
  }

  public String getOldestVersion() {
    return readLine().get(1);
  }

  public String getNewestVersion() {
    return readLine().getLast();
  }

  /** Only the newest version's name starts with the engine, so that a pattern selects that one. */
  String formatInstallationName(String version) {
    return (version.equals(getNewestVersion()) ? "" : "other-") + getPackageName() + "-" + version;
  }

  String getPackageName() {
    return name().toLowerCase(Locale.ROOT);
  }

  private List<String> readLine() {
    return LocalFiles.readResource("/engine-versions.txt")
        .lines()
        .map(line -> List.of(line.split(" ", -1)))
        .filter(words -> words.getFirst().equals(getPackageName()))
        .findFirst()
        .orElseThrow();
  }
}
