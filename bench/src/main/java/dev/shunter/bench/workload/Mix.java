package dev.shunter.bench.workload;

import dev.shunter.sandbox.support.SandboxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * A set of weighted templates, from a directory with one file per query class.
 *
 * @param weights each template's relative share of the traffic
 * @param starJoinWeight the share of {@link TemplateGenerator}'s queries
 * @param domains the parameter domains that the mix adds or replaces
 */
public record Mix(
    String label,
    Map<Template, Double> weights,
    double starJoinWeight,
    List<SqlScript.Entry> domains) {
  private static final Map<QueryClass, String> FILE_NAMES =
      new EnumMap<>(
          Map.of(
              QueryClass.LOOKUP, "lookups.sql",
              QueryClass.TILE, "tiles.sql",
              QueryClass.REPORT, "reports.sql",
              QueryClass.GENERATED, "generated.sql"));
  private static final List<String> STAR_JOIN_MIXES = List.of("peak", "validation");

  public static final Mix PEAK = readMix("peak");
  public static final Mix VALIDATION = readMix("validation");

  /** Reads the included mix {@code name}, or else the directory of that path. */
  public static Mix readMix(String name) {
    String label = name.toLowerCase(Locale.ROOT);
    if (label.matches("\\w+") && SqlScript.hasResource(label + "/lookups.sql")) {
      return createMix(
          label,
          STAR_JOIN_MIXES.contains(label) ? PeakWorkload.GENERATED_WEIGHT : 0,
          file ->
              SqlScript.hasResource(label + "/" + file)
                  ? SqlScript.readEntries(label + "/" + file)
                  : List.of());
    }
    Path directory = Path.of(name).toAbsolutePath().normalize();
    String[] scriptNames = directory.toFile().list((_, file) -> file.matches("(?i)[^.].*\\.sql"));
    if (scriptNames == null) {
      throw new SandboxException("--mix " + name + " is neither an included mix nor a directory");
    }
    for (String file : scriptNames) {
      if (!FILE_NAMES.containsValue(file) && !file.equals("domains.sql")) {
        throw new SandboxException(
            "%s: the files of a mix are %s and domains.sql"
                .formatted(directory.resolve(file), String.join(", ", FILE_NAMES.values())));
      }
    }
    return createMix(
        String.valueOf(directory.getFileName()).replaceAll("\\s", "_"),
        0,
        file ->
            Files.exists(directory.resolve(file))
                ? SqlScript.readEntries(directory.resolve(file))
                : List.of());
  }

  private static Mix createMix(
      String label, double starJoinWeight, Function<String, List<SqlScript.Entry>> readFile) {
    Map<Template, Double> weights = new LinkedHashMap<>();
    Set<String> names = new HashSet<>();
    FILE_NAMES.forEach(
        (queryClass, file) -> {
          for (SqlScript.Entry entry : readFile.apply(file)) {
            if (!names.add(entry.getName())) {
              throw new SandboxException(
                  entry.location() + ": another template is named " + entry.getName());
            }
            weights.put(
                new Template(entry.getName(), queryClass, entry.text()), entry.getNumber("weight"));
          }
        });
    if (weights.values().stream().noneMatch(weight -> weight > 0)) {
      throw new SandboxException(
          "mix %s has no template with a positive weight in %s"
              .formatted(label, String.join(", ", FILE_NAMES.values())));
    }
    return new Mix(
        label, Collections.unmodifiableMap(weights), starJoinWeight, readFile.apply("domains.sql"));
  }
}
