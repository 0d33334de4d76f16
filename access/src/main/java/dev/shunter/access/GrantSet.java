package dev.shunter.access;

import com.google.common.collect.ImmutableSortedSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * A user's grants, in the form of {@link GrantNames}. A role can have one for each of 100,000
 * tables, so its members share its set, and no test scans it.
 */
public record GrantSet(List<ImmutableSortedSet<String>> parts) {
  static final GrantSet EMPTY = new GrantSet(List.of());

  boolean contains(String grant) {
    for (ImmutableSortedSet<String> part : parts) {
      if (part.contains(grant)) {
        return true;
      }
    }
    return false;
  }

  public Stream<String> streamWithPrefix(String prefix) {
    return parts.stream()
        .flatMap(
            part -> part.tailSet(prefix).stream().takeWhile(grant -> grant.startsWith(prefix)));
  }
}
