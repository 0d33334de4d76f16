package dev.shunter.bench.workload;

import dev.shunter.sandbox.support.SandboxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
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
 * @param dashboardNames the dashboard of each template that has one; its tiles have equal weights
 * @param lifetimeSeconds for how long each shape of a template with alternatives recurs
 * @param starJoinWeight the share of {@link TemplateGenerator}'s queries
 * @param domains the parameter domains that the mix adds or replaces
 */
public record Mix(
    String label,
    Map<Template, Double> weights,
    Map<Template, String> dashboardNames,
    Map<Template, Long> lifetimeSeconds,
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
    Map<Template, String> dashboardNames = new HashMap<>();
    Map<String, Double> weightsByDashboard = new HashMap<>();
    Map<Template, Long> lifetimeSeconds = new HashMap<>();
    Set<String> names = new HashSet<>();
    FILE_NAMES.forEach(
        (queryClass, file) -> {
          for (SqlScript.Entry entry : readFile.apply(file)) {
            if (!names.add(entry.getName())) {
              throw new SandboxException(
                  entry.location() + ": another template is named " + entry.getName());
            }
            var template = new Template(entry.getName(), queryClass, entry.text());
            double weight = entry.getNumber("weight");
            weights.put(template, weight);
            if (entry.attributes().get("dashboard") instanceof String dashboardName) {
              dashboardNames.put(template, dashboardName);
              if (weightsByDashboard.computeIfAbsent(dashboardName, _ -> weight) != weight) {
                throw new SandboxException(
                    "%s: the weight differs from that of the other tiles of dashboard %s"
                        .formatted(entry.location(), dashboardName));
              }
            }
            if (entry.attributes().containsKey("lifetime")) {
              long seconds = (long) entry.getNumber("lifetime");
              if (seconds < 1) {
                throw new SandboxException(entry.location() + ": lifetime must be at least 1");
              }
              lifetimeSeconds.put(template, seconds);
            }
          }
        });
    if (weights.values().stream().noneMatch(weight -> weight > 0)) {
      throw new SandboxException(
          "mix %s has no template with a positive weight in %s"
              .formatted(label, String.join(", ", FILE_NAMES.values())));
    }
    return new Mix(
        label,
        Collections.unmodifiableMap(weights),
        Map.copyOf(dashboardNames),
        Map.copyOf(lifetimeSeconds),
        starJoinWeight,
        readFile.apply("domains.sql"));
  }
}
