package dev.shunter.core.regex;

import static dev.shunter.core.error.SqlState.INVALID_PARAMETER_VALUE;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A compiled regular expression with PostgreSQL's syntax and match preference. Positions count
 * characters from 0. The work for one text is bounded; beyond the bound, 54000 is raised.
 */
public final class Regex {
  private static final int MAXIMUM_CACHED_STATE_COUNT = 1_000_000;

  /** The memory for one group of a match, with the text that a caller extracts for it. */
  private static final long GROUP_BYTE_COUNT = 96;

  private static final Cache<List<String>, Regex> CACHE =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAXIMUM_CACHED_STATE_COUNT)
          .<List<String>, Regex>weigher((_, regex) -> regex.weight)
          .build();

  private final Subexpression root;
  private final int groupCount;
  private final boolean hasBackreference;
  private final int weight;

  /** One match; group 0 is the whole. */
  public static final class Match {
    private final Subject subject;
    private final int[] captures;

    private Match(Subject subject, int[] captures) {
      this.subject = subject;
      this.captures = captures;
    }

    /** Returns -1 if the group does not exist or took no part in the match. */
    public int getStart(long groupNumber) {
      return 2 * groupNumber < captures.length ? captures[2 * (int) groupNumber] : -1;
    }

    public int getEnd(long groupNumber) {
      return getStart(groupNumber) < 0 ? -1 : captures[2 * (int) groupNumber + 1];
    }

    public @Nullable String getGroup(long groupNumber) {
      return getStart(groupNumber) < 0
          ? null
          : subject.getText(getStart(groupNumber), getEnd(groupNumber));
    }
  }

  private Regex(String pattern, String optionLetters) {
    RegexParser parser = new RegexParser(pattern, optionLetters);
    RegexNode node = parser.parse();
    Subexpression.Builder builder = new Subexpression.Builder(parser.getOptions().ignoresCase());
    root = builder.build(node);
    groupCount = parser.getGroupCount();
    hasBackreference = Subexpression.hasBackreference(node);
    weight = builder.getStateCount() + pattern.length() + 100;
  }

  /** Compiles {@code pattern} with option letters such as {@code i}, or returns a cached result. */
  public static Regex compile(String pattern, String optionLetters) {
    if (!optionLetters.chars().allMatch(letter -> RegexOptions.LETTERS.indexOf(letter) >= 0)) {
      throw new SqlException(
          INVALID_PARAMETER_VALUE,
          "invalid regular expression option in \"" + optionLetters + "\"");
    }
    return CACHE.get(List.of(pattern, optionLetters), _ -> new Regex(pattern, optionLetters));
  }

  public int getGroupCount() {
    return groupCount;
  }

  public boolean occursIn(String text) {
    return hasBackreference
        ? !findMatches(text, 0, 1).isEmpty()
        : root.occursFrom(new Subject(text), 0);
  }

  /** Returns up to {@code limit} successive matches that start at or after {@code start}. */
  public List<Match> findMatches(String text, long start, long limit) {
    Subject subject = new Subject(text);
    List<Match> matches = new ArrayList<>();
    for (long position = start; matches.size() < limit && position <= subject.getLength(); ) {
      Match match = findMatch(subject, (int) position);
      if (match == null) {
        break;
      }
      matches.add(match);
      WorkMeter.requireTemporaryBytes(
          (long) Integer.BYTES * subject.getLength()
              + GROUP_BYTE_COUNT * (groupCount + 1) * matches.size());
      position = Math.max(match.getEnd(0), match.getStart(0) + 1);
    }
    return matches;
  }

  private @Nullable Match findMatch(Subject subject, int earliestStart) {
    if (root.occursFrom(subject, earliestStart)) {
      int[] captures = new int[2 * groupCount + 2];
      Arrays.fill(captures, -1);
      subject.countSteps(captures.length);
      int candidateEnd = Integer.MAX_VALUE;
      for (int start = earliestStart; start <= subject.getLength(); start++) {
        if (root.matchAt(subject, start, captures)) {
          return new Match(subject, captures);
        }
        // PostgreSQL resumes after the earliest end of a rejected candidate, but not at the end of
        // the text.
        if (hasBackreference) {
          candidateEnd =
              Math.min(
                  candidateEnd < start ? Integer.MAX_VALUE : candidateEnd,
                  root.findEarliestEnd(subject, start));
          if (start == candidateEnd && start + 1 == subject.getLength()) {
            return null;
          }
        }
      }
    }
    return null;
  }
}
