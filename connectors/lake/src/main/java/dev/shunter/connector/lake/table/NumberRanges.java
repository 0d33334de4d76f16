package dev.shunter.connector.lake.table;

import com.google.common.collect.Multimaps;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files whose paths state overlapping ranges other than those of {@link DateRanges}: two
 * months, two numbers with one label, or two ascending numbers in every name.
 */
final class NumberRanges {
  /**
   * A range without its end.
   *
   * @param group the other numbers that name a share of the dataset
   */
  record Interval(DataFile file, String group, BigInteger start, BigInteger end) {}

  /** The numbers of a file, and the index of the first of two that may be a range. */
  private record Pair(DataFile file, List<NameNumber> numbers, int index) {
    NameNumber getStart() {
      return numbers.get(index);
    }

    NameNumber getEnd() {
      return numbers.get(index + 1);
    }

    /** Returns the end, with the century that {@code 2021-23} omits. */
    String getFullEnd() {
      return getStart().isYear()
              && getEnd().gap().equals("-")
              && END_YEAR.matcher(getEnd().digits()).matches()
          ? getStart().digits().substring(0, 2) + getEnd().digits()
          : getEnd().digits();
    }
  }

  /** Excludes the months, and most weeks. */
  private static final Pattern END_YEAR = Pattern.compile("1[3-9]|2\\d");

  /** The separators within a date or a time, which also bind a number to its neighbor. */
  private static final Pattern DATE_SEPARATOR = Pattern.compile("[-.:]");

  private NumberRanges() {}

  /** Returns two files with different ranges that may overlap, or no file. */
  static List<DataFile> findOverlap(Map<DataFile, NameParts> names) {
    List<DataFile> overlap = findPeriodOverlap(names);
    return overlap.isEmpty() ? findIntervalOverlap(findPairIntervals(names)) : overlap;
  }

  /** Returns the intervals of the first two numbers that are a range in every name, if any. */
  static List<Interval> findPairIntervals(Map<DataFile, NameParts> names) {
    return IntStream.range(0, names.values().iterator().next().getNumbers().size() - 1)
        .mapToObj(index -> listPairIntervals(names, index))
        .filter(intervals -> !intervals.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** Returns the files of two different {@code intervals} of one group that overlap, or no file. */
  static List<DataFile> findIntervalOverlap(Collection<Interval> intervals) {
    Map<String, Interval> previousIntervals = new HashMap<>();
    for (Interval interval :
        intervals.stream()
            .sorted(Comparator.comparing(Interval::start).thenComparing(Interval::end))
            .toList()) {
      if (previousIntervals.put(interval.group(), interval) instanceof Interval previous
          && (previous.start().equals(interval.start())
              ? !previous.end().equals(interval.end())
              : previous.end().compareTo(interval.start()) > 0)) {
        return List.of(previous.file(), interval.file());
      }
    }
    return List.of();
  }

  /** A range of periods whose order is unknown may overlap any other. */
  private static List<DataFile> findPeriodOverlap(Map<DataFile, NameParts> names) {
    List<DataFile> files = new ArrayList<>();
    List<Interval> intervals = new ArrayList<>();
    names.forEach(
        (file, name) -> {
          List<NameNumber> numbers = name.getNumbers();
          for (int first = 0; first < numbers.size() && !name.isWriterName(); first++) {
            int last = findLastPeriod(numbers, first);
            if (last > first) {
              files.add(file);
              if (parsePeriods(file, numbers, first, last) instanceof Interval interval) {
                intervals.add(interval);
              }
              break;
            }
          }
        });
    return files.size() > Math.max(1, intervals.size())
        ? files.subList(0, 2)
        : findIntervalOverlap(intervals);
  }

  /**
   * Returns the index of the period that ends a range from {@code first}, or else {@code first}.
   */
  private static int findLastPeriod(List<NameNumber> numbers, int first) {
    NameNumber start = numbers.get(first);
    if (start.label().isEmpty() || start.followsDay()) {
      return first;
    }
    // A year and a day can separate two months. DateRanges reads them if the day comes first.
    boolean startsFullDate = first + 2 < numbers.size() && numbers.get(first + 1).isYear();
    int maximumDistance = start.isMonthName() && !startsFullDate ? 3 : 2;
    int last = first;
    for (int index = first + 1;
        index < numbers.size()
            && index <= last + maximumDistance
            && !numbers.get(index).gap().contains("/");
        index++) {
      if (numbers.get(index).label().equals(start.label())) {
        last = index;
      }
    }
    return last;
  }

  /** Returns null unless the periods ascend, and are adjacent or have a year each. */
  private static @Nullable Interval parsePeriods(
      DataFile file, List<NameNumber> numbers, int first, int last) {
    String start = numbers.get(first).digits();
    String end = numbers.get(last).digits();
    String group = createGroup(numbers, first, last);
    if (numbers.subList(first, last).stream()
        .anyMatch(number -> !number.label().equals(numbers.get(first).label()))) {
      int yearOffset = first > 0 && numbers.get(first - 1).isYear() ? -1 : 1;
      if (last != first + 2
          || last + yearOffset == numbers.size()
          || !numbers.get(first + yearOffset).isYear()
          || !numbers.get(last + yearOffset).isYear()) {
        return null;
      }
      start = numbers.get(first + yearOffset).digits() + NameParts.padNumber(start);
      end = numbers.get(last + yearOffset).digits() + NameParts.padNumber(end);
      group = createGroup(numbers, Math.min(first, first + yearOffset), numbers.size() - 1);
    }
    // A range includes its last period.
    Interval interval =
        new Interval(file, group, new BigInteger(start), new BigInteger(end).add(BigInteger.ONE));
    return interval.start().compareTo(interval.end()) < 0 ? interval : null;
  }

  /** Returns no interval unless the numbers at {@code index} and after it are a range in all. */
  private static List<Interval> listPairIntervals(Map<DataFile, NameParts> names, int index) {
    List<Pair> pairs = new ArrayList<>();
    List<Interval> intervals = new ArrayList<>();
    for (Map.Entry<DataFile, NameParts> entry : names.entrySet()) {
      NameParts name = entry.getValue();
      Pair pair = new Pair(entry.getKey(), name.getNumbers(), index);
      if (index + 1 >= pair.numbers().size() || !mayBeRange(pair, name.isWriterName())) {
        return List.of();
      }
      Interval interval =
          new Interval(
              pair.file(),
              createGroup(pair.numbers(), index, index + 1),
              new BigInteger(pair.getStart().digits()),
              new BigInteger(pair.getFullEnd()));
      if (interval.start().compareTo(interval.end()) >= 0) {
        return List.of();
      }
      pairs.add(pair);
      intervals.add(interval);
    }
    return hasDateBesideNumber(pairs) ? List.of() : intervals;
  }

  /** Excludes the parts of a date or a time, and numbers with different labels or paddings. */
  private static boolean mayBeRange(Pair pair, boolean isWriterName) {
    NameNumber start = pair.getStart();
    NameNumber end = pair.getEnd();
    String connector = end.gap();
    List<String> outerGaps = new ArrayList<>();
    if (pair.index() > 0 || isWriterName) {
      outerGaps.add(start.gap().replaceFirst(isWriterName ? "^\\p{L}+" : "^", ""));
    }
    if (pair.index() + 2 < pair.numbers().size()) {
      outerGaps.add(pair.numbers().get(pair.index() + 2).gap());
    }
    return !start.followsDay()
        && !start.isMonthName()
        && !end.isMonthName()
        && !NameParts.isKnownLabel(end.label())
        && !connector.matches("[.:]|.*/.*")
        // The number of a word such as ga4 starts a range only as in Q1-3.
        && (connector.equals("-") || !start.gap().matches(".*\\p{L}"))
        && outerGaps.stream()
            .noneMatch(gap -> gap.equals(connector) || DATE_SEPARATOR.matcher(gap).matches())
        && (start.digits().length() == end.digits().length()
            || !(start.isPadded() || end.isPadded()));
  }

  /** Tests for pairs such as {@code 2025_3001}, {@code 7_250115} and {@code 01-25}. */
  private static boolean hasDateBesideNumber(List<Pair> pairs) {
    if (pairs.stream().allMatch(pair -> !pair.getFullEnd().equals(pair.getEnd().digits()))) {
      return false;
    }
    return pairs.stream().allMatch(pair -> DateFormats.isDateWithCentury(pair.getStart().digits()))
        || pairs.stream().allMatch(NumberRanges::endsWithDate)
        || (pairs.stream().allMatch(pair -> END_YEAR.matcher(pair.getFullEnd()).matches())
            && Multimaps.index(pairs, Pair::getFullEnd).asMap().values().stream()
                .anyMatch(year -> year.stream().map(Pair::getStart).distinct().count() > 1));
  }

  private static boolean endsWithDate(Pair pair) {
    String end = pair.getEnd().digits();
    return DateFormats.isDateWithCentury(end)
        || (end.length() > Math.max(2, pair.getStart().digits().length())
            && DateFormats.isDate(end));
  }

  /** Returns the numbers before a range and a year after it, but no date of export. */
  private static String createGroup(List<NameNumber> numbers, int first, int last) {
    List<NameNumber> group =
        new ArrayList<>(numbers.subList(0, numbers.get(first).followsDay() ? 0 : first));
    if (last + 2 == numbers.size() && numbers.getLast().isYear()) {
      group.add(numbers.getLast());
    }
    return group.stream().map(number -> new BigInteger(number.digits())).toList().toString();
  }
}
