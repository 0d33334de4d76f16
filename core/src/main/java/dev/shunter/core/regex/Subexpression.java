package dev.shunter.core.regex;

import dev.shunter.core.regex.RegexNode.Alternation;
import dev.shunter.core.regex.RegexNode.Backreference;
import dev.shunter.core.regex.RegexNode.Group;
import dev.shunter.core.regex.RegexNode.Preference;
import dev.shunter.core.regex.RegexNode.Repetition;
import dev.shunter.core.regex.RegexNode.Sequence;
import dev.shunter.core.text.UnicodeText;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Divides a match among capturing groups as PostgreSQL does. The extent of the whole match is fixed
 * first; then each part, from left to right, takes the longest or shortest text that it prefers and
 * that lets the rest match.
 */
final class Subexpression {
  private static final int MAXIMUM_TOTAL_STATE_COUNT = 200_000;

  /**
   * Assigns the groups inside a range that the automaton accepts; false if a backreference fails.
   */
  private interface Divider {
    boolean divide(Subject subject, int start, int end, int[] captures);
  }

  private final Automaton automaton;
  private final boolean prefersShorter;
  private final int[] groupNumbers;
  private final Divider divider;

  /** Builds the subexpressions of one pattern, within a total size. */
  static final class Builder {
    private final boolean ignoresCase;
    private int stateCount;

    Builder(boolean ignoresCase) {
      this.ignoresCase = ignoresCase;
    }

    Subexpression build(RegexNode node) {
      return new Subexpression(node, this, needsDivision(node));
    }

    int getStateCount() {
      return stateCount;
    }
  }

  private Subexpression(RegexNode node, Builder builder, boolean assignsGroups) {
    automaton = new Automaton(node);
    builder.stateCount += automaton.getStateCount();
    RegexParser.check(
        builder.stateCount <= MAXIMUM_TOTAL_STATE_COUNT, "regular expression is too complex");
    prefersShorter = node.getPreference() == Preference.SHORTER;
    groupNumbers =
        node.streamNodes()
            .filter(Group.class::isInstance)
            .mapToInt(group -> ((Group) group).groupNumber())
            .toArray();
    divider = assignsGroups ? createDivider(node, builder) : (_, _, _, _) -> true;
  }

  private static boolean needsDivision(RegexNode node) {
    return node.streamNodes()
        .anyMatch(inner -> inner instanceof Group || inner instanceof Backreference);
  }

  static boolean hasBackreference(RegexNode node) {
    return node.streamNodes().anyMatch(Backreference.class::isInstance);
  }

  private static Divider createDivider(RegexNode node, Builder builder) {
    return switch (node) {
      case Group(var number, var body) -> {
        Subexpression inner = builder.build(body);
        yield (subject, start, end, captures) -> {
          captures[2 * number] = start;
          captures[2 * number + 1] = end;
          return inner.divide(subject, start, end, captures);
        };
      }
      case Backreference(var number) -> {
        UnaryOperator<String> fold =
            builder.ignoresCase ? UnicodeText::toLowerCase : UnaryOperator.identity();
        yield (subject, start, end, captures) -> {
          subject.countSteps(end - start);
          return captures[2 * number] >= 0
              && fold.apply(subject.getText(start, end))
                  .equals(
                      fold.apply(subject.getText(captures[2 * number], captures[2 * number + 1])));
        };
      }
      case Alternation(var branches) -> {
        List<Subexpression> options = branches.stream().map(builder::build).toList();
        yield (subject, start, end, captures) ->
            options.stream()
                .anyMatch(
                    option ->
                        option.accepts(subject, start, end)
                            && option.divide(subject, start, end, captures));
      }
      case Sequence(var items) when items.size() == 1 -> createDivider(items.getFirst(), builder);
      case Sequence(var items) -> {
        int headSize = Math.max(1, countUniformItems(items));
        yield createSplitter(
            builder.build(new Sequence(items.subList(0, headSize))),
            builder.build(new Sequence(items.subList(headSize, items.size()))));
      }
      case Repetition(var body, var minimum, var maximum, var preference)
          when minimum > 0 && !hasBackreference(body) -> {
        Repetition allButLast =
            new Repetition(
                body,
                minimum - 1,
                maximum == RegexNode.UNBOUNDED ? maximum : maximum - 1,
                preference);
        yield createSplitter(new Subexpression(allButLast, builder, false), builder.build(body));
      }
      case Repetition repetition -> {
        Subexpression body = builder.build(repetition.body());
        yield (subject, start, end, captures) ->
            body.divideIterations(repetition, subject, start, end, captures);
      }
      default -> throw new IllegalArgumentException("node has no groups: " + node);
    };
  }

  /** Counts the leading items that act as one part: they have no groups, and one preference. */
  private static int countUniformItems(List<RegexNode> items) {
    Set<Preference> preferences = EnumSet.noneOf(Preference.class);
    int count = 0;
    for (RegexNode item : items) {
      item.streamPreferences().forEach(preferences::add);
      if (needsDivision(item) || preferences.size() > 1) {
        break;
      }
      count++;
    }
    return count;
  }

  private static Divider createSplitter(Subexpression head, Subexpression tail) {
    return (subject, start, end, captures) -> {
      BitSet lengths = head.automaton.findLengths(subject, start, end);
      while (!lengths.isEmpty()) {
        int middle = start + head.takePreferred(lengths);
        if (tail.accepts(subject, middle, end)
            && head.divide(subject, start, middle, captures)
            && tail.divide(subject, middle, end, captures)) {
          return true;
        }
      }
      return false;
    };
  }

  /** Covers a range with iterations of this expression, backtracking over their lengths. */
  private boolean divideIterations(
      Repetition repetition, Subject subject, int start, int end, int[] captures) {
    if (start == end) {
      boolean allowsNone = repetition.minimum() == 0;
      return (allowsNone && prefersShorter)
          || (accepts(subject, start, end) && divide(subject, start, end, captures))
          || allowsNone;
    }
    IntArrayList starts = IntArrayList.of(start);
    Deque<BitSet> candidates =
        new ArrayDeque<>(List.of(automaton.findLengths(subject, start, end)));
    while (!candidates.isEmpty()) {
      if (candidates.getLast().isEmpty()) {
        candidates.removeLast();
        starts.popInt();
        continue;
      }
      int length = takePreferred(candidates.getLast());
      int position = starts.topInt() + length;
      int count = starts.size();
      if ((length == 0 && count > repetition.minimum())
          || !divide(subject, starts.topInt(), position, captures)) {
        continue;
      }
      if (position == end && count >= repetition.minimum()) {
        return true;
      }
      if (count < repetition.maximum()) {
        starts.push(position);
        candidates.addLast(automaton.findLengths(subject, position, end));
      }
    }
    return false;
  }

  private int takePreferred(BitSet lengths) {
    int length = prefersShorter ? lengths.nextSetBit(0) : lengths.length() - 1;
    lengths.clear(length);
    return length;
  }

  private boolean accepts(Subject subject, int start, int end) {
    return automaton.findLengths(subject, start, end).get(end - start);
  }

  /** Assigns this expression's groups, or leaves them unset and returns false. */
  private boolean divide(Subject subject, int start, int end, int[] captures) {
    subject.countSteps(groupNumbers.length + 1);
    clearGroups(captures);
    boolean isMatch = divider.divide(subject, start, end, captures);
    if (!isMatch) {
      clearGroups(captures);
    }
    return isMatch;
  }

  private void clearGroups(int[] captures) {
    for (int number : groupNumbers) {
      captures[2 * number] = -1;
    }
  }

  boolean occursFrom(Subject subject, int start) {
    return automaton.occursFrom(subject, start);
  }

  /** Returns the end of the shortest candidate at {@code start}, or the largest int without one. */
  int findEarliestEnd(Subject subject, int start) {
    int length = automaton.findLengths(subject, start, subject.getLength()).nextSetBit(0);
    return length < 0 ? Integer.MAX_VALUE : start + length;
  }

  /** Finds the preferred match that starts at {@code start}; group 0 receives its extent. */
  boolean matchAt(Subject subject, int start, int[] captures) {
    BitSet lengths = automaton.findLengths(subject, start, subject.getLength());
    while (!lengths.isEmpty()) {
      captures[0] = start;
      captures[1] = start + takePreferred(lengths);
      if (divide(subject, start, captures[1], captures)) {
        return true;
      }
    }
    return false;
  }
}
