package dev.shunter.bench.workload;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A set of weighted templates; each has a resource directory with one file per query class. */
public enum Mix {
  PEAK,
  /** For measurements at milestones only. Nothing may be tuned to its templates. */
  VALIDATION;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the fixed templates, each with its percentage of all traffic. */
  public Map<Template, Double> readWeights() {
    Map<Template, Double> weights = new LinkedHashMap<>();
    for (QueryClass queryClass : List.of(QueryClass.LOOKUP, QueryClass.TILE, QueryClass.REPORT)) {
      for (SqlScript.Entry entry :
          SqlScript.readEntries(getLabel() + "/" + queryClass.getLabel() + "s.sql")) {
        weights.put(
            new Template(entry.getName(), queryClass, entry.text()),
            Double.valueOf(entry.getAttribute("weight")));
      }
    }
    return Collections.unmodifiableMap(weights);
  }
}
