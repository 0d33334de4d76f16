package dev.shunter.core.inference;

import dev.shunter.core.text.Texts;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** Allocates distinct SQL names of at most 63 bytes. Not thread-safe. */
final class NameAllocator {
  private final Set<String> usedNames = new HashSet<>();

  void reserveNames(Collection<String> names) {
    usedNames.addAll(names);
  }

  /** Appends underscores, or a number if they do not fit, until the name is unused. */
  String allocateName(String preferredName) {
    for (int count = 0; ; count++) {
      String name = preferredName + "_".repeat(count);
      if (isTooLong(name)) {
        name = appendSuffix(Texts.truncateName(preferredName), count == 0 ? "" : "_" + count);
      }
      if (usedNames.add(name)) {
        return name;
      }
    }
  }

  static boolean isTooLong(String name) {
    return !Texts.truncateName(name).equals(name);
  }

  private static String appendSuffix(String name, String suffix) {
    return isTooLong(name + suffix)
        ? appendSuffix(name.substring(0, name.offsetByCodePoints(name.length(), -1)), suffix)
        : name + suffix;
  }
}
