package dev.shunter.core.catalog;

import dev.shunter.core.text.Texts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Views of release 98c91eca store inferred column names of over 63 bytes. The catalog truncates
 * such names, and tells equal ones apart by a suffix.
 */
public final class LongColumnNames {
  /** Takes the bytes of the longest suffix from the 63 bytes of a name. */
  private static final String SUFFIX_PADDING = "_9999";

  private LongColumnNames() {}

  /**
   * Returns the current name of each long one in {@code storedNames}. Inferred columns keep their
   * order, so names with one prefix correspond by position, unless their number has changed.
   */
  public static Map<String, String> findCurrentNames(
      List<String> storedNames, List<String> currentNames) {
    Map<String, List<String>> currentGroups = groupByPrefix(currentNames);
    Map<String, String> result = new HashMap<>();
    groupByPrefix(storedNames)
        .forEach(
            (prefix, stored) -> {
              List<String> current = currentGroups.getOrDefault(prefix, List.of());
              for (int index = 0;
                  stored.size() == current.size() && index < stored.size();
                  index++) {
                if (isTruncatedFrom(current.get(index), stored.get(index))) {
                  result.put(stored.get(index), current.get(index));
                }
              }
            });
    return result;
  }

  /** A name that is not truncated, such as a lake's, belongs to another column. */
  private static boolean isTruncatedFrom(String name, String storedName) {
    String truncatedName = Texts.truncateName(storedName);
    if (truncatedName.equals(storedName)) {
      return false;
    }
    return name.equals(truncatedName)
        || (Texts.truncateName(name).equals(name)
            && name.matches("(?s).*_[0-9]+")
            && truncatedName.startsWith(name.substring(0, name.lastIndexOf('_'))));
  }

  private static Map<String, List<String>> groupByPrefix(List<String> names) {
    return names.stream()
        .collect(Collectors.groupingBy(name -> Texts.truncateName(SUFFIX_PADDING + name)));
  }
}
