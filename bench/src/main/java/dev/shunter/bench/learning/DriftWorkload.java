package dev.shunter.bench.learning;

import dev.shunter.bench.workload.ParameterDomains;
import dev.shunter.bench.workload.PeakWorkload;
import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.QueryClass;
import dev.shunter.bench.workload.SqlScript;
import dev.shunter.bench.workload.Template;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The peak mix, together with templates whose best plan depends on a change. Some templates of both
 * kinds are idle: they get traffic only while a cluster trains.
 */
final class DriftWorkload {
  private static final double SENSITIVE_SHARE = 0.05;

  /** One template of the peak mix in this many is idle. */
  private static final int IDLE_RATIO = 5;

  private final PeakWorkload peak;
  private final ParameterDomains domains;
  private final long seed;
  private final RandomGenerator random;
  private final List<Template> sensitiveTemplates = new ArrayList<>();
  private final Map<String, String> groupsByName = new HashMap<>();
  private final Set<String> idleNames = new HashSet<>();

  DriftWorkload(ParameterDomains domains, long seed) {
    this.domains = domains;
    this.seed = seed;
    peak = new PeakWorkload(domains, seed);
    random = new SplittableRandom(seed).split();
    for (SqlScript.Entry entry : SqlScript.readEntries("drift.sql")) {
      sensitiveTemplates.add(new Template(entry.getName(), QueryClass.AD_HOC, entry.text()));
      groupsByName.put(entry.getName(), entry.getAttribute("change"));
      if (Boolean.parseBoolean(entry.getAttribute("idle"))) {
        idleNames.add(entry.getName());
      }
    }
    for (int index = IDLE_RATIO - 1;
        index < PeakWorkload.getWeights().size();
        index += IDLE_RATIO) {
      idleNames.add(peak.getTemplateNames().get(index));
    }
  }

  synchronized Query drawQuery() {
    return random.nextDouble() < SENSITIVE_SHARE
        ? sensitiveTemplates
            .get(random.nextInt(sensitiveTemplates.size()))
            .createQuery(domains, random, random.nextBoolean())
        : peak.get();
  }

  Query drawRunningQuery() {
    return Stream.generate(this::drawQuery)
        .filter(query -> !isIdle(query))
        .findFirst()
        .orElseThrow();
  }

  /** Draws a running template of {@code group}, or any running one if the group has none. */
  Query drawSensitiveQuery(String group) {
    return Stream.generate(this::drawRunningQuery)
        .filter(query -> isSensitive(query, group) || !groupsByName.containsValue(group))
        .findFirst()
        .orElseThrow();
  }

  Query drawLookup() {
    return peak.drawQuery(peak.getTemplateNames().getFirst());
  }

  /** Returns one query of each fixed template, always with the same values. */
  List<Query> listFixedQueries() {
    return Stream.concat(PeakWorkload.getWeights().keySet().stream(), sensitiveTemplates.stream())
        .map(template -> template.createFixedQuery(domains, seed))
        .toList();
  }

  boolean isIdle(Query query) {
    return idleNames.contains(query.templateName());
  }

  /** Tests whether the query's best plan depends on the changes of {@code group}. */
  boolean isSensitive(Query query, String group) {
    return group.equals(groupsByName.get(query.templateName()));
  }
}
