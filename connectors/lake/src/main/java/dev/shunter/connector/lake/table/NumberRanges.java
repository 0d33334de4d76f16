package dev.shunter.connector.lake.table;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files whose paths state overlapping ranges other than those of {@link DateRanges}: two
 * months, or two numbers with one label. Two other numbers can also be an id and a counter.
 */
final class NumberRanges {
  /**
   * A range without its end.
   *
   * @param group the other numbers that name a share of the dataset
   */
  record Interval(DataFile file, String group, BigInteger start, BigInteger end) {}

  private NumberRanges() {}

  /** Tests whether two adjacent numbers of every name are the bounds of disjoint ranges. */
  static boolean hasDisjointBounds(Map<DataFile, NameParts> names) {
    int numberCount =
        names.values().stream().mapToInt(name -> name.getNumbers().size()).min().orElseThrow();
    return IntStream.range(0, numberCount - 1).anyMatch(index -> hasDisjointBounds(names, index));
  }

  private static boolean hasDisjointBounds(Map<DataFile, NameParts> names, int index) {
    List<Interval> intervals = new ArrayList<>();
    for (Map.Entry<DataFile, NameParts> entry : names.entrySet()) {
      List<NameNumber> numbers = entry.getValue().getNumbers();
      BigInteger start = new BigInteger(numbers.get(index).digits());
      BigInteger end = new BigInteger(numbers.get(index + 1).digits());
      if (start.compareTo(end) > 0) {
        return false;
      }
      intervals.add(new Interval(entry.getKey(), "", start, end));
    }
    return intervals.stream().map(Interval::start).distinct().count() > 1
        && findIntervalOverlap(intervals).isEmpty();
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

  /** Returns two files with different ranges that overlap, or no file. */
  static List<DataFile> findOverlap(Map<DataFile, NameParts> names) {
    List<Interval> intervals = new ArrayList<>();
    names.forEach(
        (file, name) -> {
          List<NameNumber> numbers = name.getNumbers();
          for (int first = 0; first < numbers.size() && !name.isWriterName(); first++) {
            int last = findLastPeriod(numbers, first);
            if (last > first) {
              if (parsePeriods(file, numbers, first, last) instanceof Interval interval) {
                intervals.add(interval);
              }
              break;
            }
          }
        });
    return findIntervalOverlap(intervals);
  }

  /**
   * Returns the index of the period that ends a range from {@code first}, or else {@code first}.
   */
  private static int findLastPeriod(List<NameNumber> numbers, int first) {
    NameNumber start = numbers.get(first);
    boolean mayBeTime = start.followsDay() && !start.isMonthName() && !start.label().equals("q");
    if (start.label().isEmpty() || mayBeTime) {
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

  /** Returns null unless the periods ascend and are adjacent or have a year each, or come first. */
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
        return first == 0 ? parseUnorderedPeriods(file, numbers, last) : null;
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

  /** Returns an interval that overlaps only those with the same start and another end. */
  private static @Nullable Interval parseUnorderedPeriods(
      DataFile file, List<NameNumber> numbers, int last) {
    int endIndex = 2 * last;
    return endIndex > numbers.size()
        ? null
        : new Interval(
            file,
            joinDigits(numbers.subList(0, last)) + createGroup(numbers, 0, endIndex - 1),
            BigInteger.ZERO,
            new BigInteger(joinDigits(numbers.subList(last, endIndex))));
  }

  private static String joinDigits(List<NameNumber> numbers) {
    return numbers.stream()
        .map(number -> NameParts.padNumber(number.digits()))
        .collect(Collectors.joining());
  }

  /** Returns the numbers before a range and a year after it. */
  private static String createGroup(List<NameNumber> numbers, int first, int last) {
    List<NameNumber> group = new ArrayList<>(numbers.subList(0, first));
    if (last + 2 == numbers.size() && numbers.getLast().isYear()) {
      group.add(numbers.getLast());
    }
    return group.stream().map(number -> new BigInteger(number.digits())).toList().toString();
  }
}
