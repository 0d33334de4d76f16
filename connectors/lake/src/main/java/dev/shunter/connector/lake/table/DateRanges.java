package dev.shunter.connector.lake.table;

import com.google.common.base.CharMatcher;
import dev.shunter.connector.lake.table.NumberRanges.Interval;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the files whose paths state overlapping ranges of dates. */
final class DateRanges {
  private static final String YEAR = "(?:19|20)\\d\\d";
  private static final Pattern YEAR_START = Pattern.compile("(?<!\\d)" + YEAR);

  /** A year, with as much of a month, a day and a time as follows it. */
  private static final Pattern DATE =
      Pattern.compile(
          """
          (?x) (?<!\\d) %s
          ( ([-_.]?) (0[1-9]|1[0-2])
            ( \\2 [0-3]\\d
              ( [t\\ ]?\\d\\d([-:]?\\d\\d){0,2} | [-_]\\d{4}(\\d\\d)?(?![-_.]\\d\\d[-_.]\\d\\d) )?
            )?
          )? (?!\\d)"""
              .formatted(YEAR));

  /** A day and a month in either order, and a year. */
  private static final Pattern YEAR_LAST_DATE =
      Pattern.compile("(?<!\\d)(\\d\\d?)([-_.])(\\d\\d?)\\2(%s)(?!\\d)".formatted(YEAR));

  /** One or two words that may be months, an optional day before them, and a year. */
  private static final Pattern WORD_DATE =
      Pattern.compile(
          "(?:(?<!\\d)(?<day>\\d\\d?)[-_ ]?)?(?:(?<first>%1$s)\\D{1,4}?)?(?<last>%1$s)[-_ ]?(?<year>%2$s)(?!\\d)"
              .formatted("(?:" + FileStems.CALENDAR_WORD.pattern() + ")", YEAR));

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final int MONTH_COUNT = 12;

  private DateRanges() {}

  /**
   * Returns two of {@code files} whose ranges differ and overlap, or no file. A range may start
   * where another ends, since an end can be exclusive.
   *
   * @param directory that of the table
   */
  static List<DataFile> findOverlap(String directory, Collection<DataFile> files) {
    boolean isMonthFirst =
        files.stream()
            .flatMap(file -> YEAR_LAST_DATE.matcher(file.object().path()).results())
            .anyMatch(date -> Integer.parseInt(date.group(3)) > MONTH_COUNT);
    List<Interval> ranges = new ArrayList<>();
    for (DataFile file : files) {
      String[] names = file.object().path().substring(directory.length()).split("/", -1);
      for (int depth = 0; depth < names.length; depth++) {
        if (!DataPaths.isPartition(names[depth]) && canHoldRange(names[depth])) {
          addRange(file, depth, normalizeDates(names[depth], isMonthFirst), ranges);
        }
      }
    }
    return NumberRanges.findIntervalOverlap(ranges);
  }

  /** Excludes most names at a fraction of the cost of {@link #normalizeDates}. */
  private static boolean canHoldRange(String name) {
    Matcher year = YEAR_START.matcher(name);
    return year.find() && (year.find() || FileStems.CALENDAR_WORD.matcher(name).find());
  }

  /**
   * Adds two dates of one precision. Their group is the depth, the precision and the text before
   * them, which can name a share of the dataset.
   */
  private static void addRange(DataFile file, int depth, String name, List<Interval> ranges) {
    MatchResult previous = null;
    for (Matcher date = DATE.matcher(name); date.find(); previous = date.toMatchResult()) {
      if (previous != null && DIGIT.matchesNoneOf(name.substring(previous.end(), date.start()))) {
        String start = DIGIT.retainFrom(previous.group());
        String end = DIGIT.retainFrom(date.group());
        if (start.length() == end.length() && start.compareTo(end) <= 0) {
          String group = depth + "/" + start.length() + "/" + name.substring(0, previous.start());
          ranges.add(new Interval(file, group, new BigInteger(start), new BigInteger(end)));
          return;
        }
      }
    }
  }

  /** Returns {@code name} in lower case, without UUIDs, and with the year first in each date. */
  private static String normalizeDates(String name, boolean isMonthFirst) {
    String text = FileStems.UUID_TEXT.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    text = WORD_DATE.matcher(text).replaceAll(DateRanges::formatWordDate);
    return YEAR_LAST_DATE
        .matcher(text)
        .replaceAll(
            date ->
                date.group(4)
                    + NameParts.padNumber(date.group(isMonthFirst ? 1 : 3))
                    + NameParts.padNumber(date.group(isMonthFirst ? 3 : 1)));
  }

  private static String formatWordDate(MatchResult date) {
    String year = date.group("year");
    String lastMonth = year + NameParts.padNumber(NameParts.formatCalendarWord(date.group("last")));
    return date.group("first") == null
        ? "_" + lastMonth + NameParts.padNumber(date.group("day"))
        : "%s_%s%s_%s"
            .formatted(
                NameParts.padNumber(date.group("day")),
                year,
                NameParts.padNumber(NameParts.formatCalendarWord(date.group("first"))),
                lastMonth);
  }
}
