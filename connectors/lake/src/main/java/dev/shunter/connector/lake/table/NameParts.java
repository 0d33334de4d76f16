package dev.shunter.connector.lake.table;

import com.google.common.base.Strings;
import com.google.common.collect.Range;
import java.time.Month;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The words, numbers and ids in the path of a file, below its table's directory and without {@code
 * name=value} directories. Unlike a stem, it omits nothing but separators and the extension.
 */
final class NameParts {
  private static final Pattern RUN = Pattern.compile("\\p{L}+|\\d+|\\(");
  static final Pattern YEAR = Pattern.compile("(19|20)\\d\\d");

  /** Dates that consist of hexadecimal digits, such as {@code dec2024} and {@code 20250131b}. */
  private static final Pattern HEXADECIMAL_DATE =
      Pattern.compile(
          "(?i)(\\d\\d?)?(feb|dec)(19|20)\\d\\d|\\d\\d(feb|dec)\\d\\d|20[0-3]\\d(0[1-9]|1[0-2])(\\d\\d)?[a-f]");

  /** A writer's default name in lower case, without its ids. */
  private static final Pattern WRITER_NAME =
      Pattern.compile(
          """
          (?x) [a-z] | \\d+ | \\d{6}_\\d+(_copy_\\d+)+
          | (?=.*\\d) (?=0\\d{3}|.*[a-z]) (part|data|file|load|compacted|run|block|bucket|tid|[cmr]|[-_.\\d])++""");

  /** The words whose number denotes a share of a dataset. */
  private static final Pattern SHARE_LABEL =
      Pattern.compile("[cdhmqtwy]|part|" + FileStems.SHARE_WORDS);

  /** The words whose number denotes a version wherever they stand. */
  private static final Pattern VERSION_LABEL =
      Pattern.compile("\\(|v|ver|version|rev|revision|copy|draft|final|backup|of");

  /** What makes the preceding number a quantity, as in {@code 5min} and {@code 30_days}. */
  private static final Pattern UNIT =
      Pattern.compile(
          "(?![tz](?!\\p{L}))\\p{L}+|\\P{Alnum}(" + FileStems.SHARE_WORDS + ")s(?!\\p{L})");

  /** A date without separators, whose first group is the period that contains it. */
  private static final Pattern COMPACT_DATE =
      Pattern.compile("((?:19|20)\\d\\d(?=0[1-9]|1[0-2])(?:\\d\\d){0,4})[0-5]\\d");

  /** A name whose first group is the name of which it may be a copy, as in {@code data_0-1}. */
  private static final Pattern COUNTER_SUFFIX = Pattern.compile("(.*\\d)[-_.]\\d+");

  /** Joins a fraction to its seconds, since writers omit one that is zero. */
  private static final Pattern SECOND_FRACTION = Pattern.compile("(?<=:\\d\\d:\\d\\d)\\.(?=\\d)");

  /** A date, which a time of day may follow without a separator. */
  private static final Pattern FULL_DATE =
      Pattern.compile("(19|20)\\d\\d([-_.]?)(0[1-9]|1[0-2])\\2[0-3]\\d(\\d{4}|\\d{6})?(?!\\d)");

  private static final Pattern MONTH_OF_YEAR =
      Pattern.compile("(?<!\\d)(19|20)\\d\\d([-_.](0[1-9]|1[0-2])|(0[1-9]|1[0-2])[0-3]\\d)(?!\\d)");

  /** A name whose first numbers are a date such as {@code 15-01-2025}. */
  private static final Pattern YEAR_LAST_DATE =
      Pattern.compile(
          "\\D*(0?[1-9]|[12]\\d|3[01])([-_.])(0?[1-9]|[12]\\d|3[01])\\2(19|20)\\d\\d(?!\\d)");

  /** Counts as a word, since such a date cannot be compared with one that starts with its year. */
  private static final String YEAR_LAST_WORD = "year last";

  /** The start of a number such as {@code 1.2}, which is no part of a date. */
  private static final Pattern VERSION_NUMBER =
      Pattern.compile("(?<!\\d[-.])\\d\\.\\d(?!\\d|\\.\\d\\d)");

  /** A hexadecimal id that can also be a date with the letter of a version. */
  private static final Pattern LETTERED_NUMBER = Pattern.compile("(?!00)(\\d{5,})[a-f]");

  private static final int MAXIMUM_COUNTER_LENGTH = 3;

  private final List<String> words = new ArrayList<>();
  private final List<String> years = new ArrayList<>();
  private final List<String> months = new ArrayList<>();
  private final List<String> otherNumbers = new ArrayList<>();
  private final List<String> versions = new ArrayList<>();
  private final List<String> ids = new ArrayList<>();
  private final String writerName;
  private final boolean hasWriterPattern;
  private final List<NameNumber> numbers;

  /** Whether the name has a year and a month, which another name may give without the century. */
  private final boolean hasMonthOfYear;

  /**
   * Parses the path of {@code file} below {@code directory}.
   *
   * @param idPattern that of the random ids in the table's common stem, if any
   * @param allowsWriterName whether a writer's default name is recognized as one
   */
  NameParts(
      DataFile file, String directory, @Nullable Pattern idPattern, boolean allowsWriterName) {
    StringBuilder directories = new StringBuilder();
    for (String name :
        DataPaths.splitDirectories(file.object().path().substring(directory.length()))) {
      if (DataPaths.isUnionBranch(name)) {
        ids.add(name);
      } else if (!DataPaths.isPartition(name)) {
        String text = removeIds(name, null).replaceAll("[TZ]", "-");
        addRuns(text);
        directories.append(text).append('/');
      }
    }
    FileName name = FileName.parseName(file.object().getFileName());
    int directoryIdCount = ids.size();
    String base = SECOND_FRACTION.matcher(name.base()).replaceAll("");
    String text = removeIds(base + (name.hasNumericSuffix() ? name.suffix() : ""), idPattern);
    boolean hasId = ids.size() > directoryIdCount;
    String lowerText = text.toLowerCase(Locale.ROOT);
    hasMonthOfYear =
        MONTH_OF_YEAR.matcher(lowerText).find() && !WRITER_NAME.matcher(lowerText).matches();
    hasWriterPattern = WRITER_NAME.matcher(hasId ? "0000" + lowerText : lowerText).matches();
    if (allowsWriterName && hasWriterPattern && (hasId || !startsWithDate(lowerText))) {
      writerName = lowerText + "0".repeat(ids.size() - directoryIdCount);
    } else {
      writerName = "";
      addRuns(lowerText);
      if (YEAR_LAST_DATE.matcher(lowerText).lookingAt()) {
        words.add(YEAR_LAST_WORD);
      }
    }
    numbers = NameNumber.parseNumbers(directories + (isWriterName() && hasId ? "" : lowerText));
    // Beside a day and a year, the name of a month shows an order that another name need not have.
    for (int index = 0; numbers.size() > 2 && index < numbers.size(); index++) {
      if (numbers.get(index).isMonthName()) {
        words.add(NameNumber.MONTH_LABEL + index);
      }
    }
  }

  /** Returns the numbers and months in their order, without those of a default name with an id. */
  List<NameNumber> getNumbers() {
    return numbers;
  }

  /** Tests for a default name such as {@code part-0}, whose words and numbers are ignored. */
  boolean isWriterName() {
    return !writerName.isEmpty();
  }

  /** Tests for a default name, even if its counters resemble a date. */
  boolean hasWriterPattern() {
    return hasWriterPattern;
  }

  /** Returns a default name without its ids, and otherwise the empty text. */
  String getWriterName() {
    return writerName;
  }

  /** Returns the words in lower case, without months and weekdays. */
  List<String> getWords() {
    return words;
  }

  /** Returns the range from the earliest to the latest year, or all years if the path has none. */
  Range<String> getYearRange() {
    if (years.isEmpty()) {
      return Range.all();
    }
    Range<String> range = Range.encloseAll(years);
    // A fiscal year, as in 2024-25.
    String nextYear = Integer.toString(Integer.parseInt(range.upperEndpoint()) + 1);
    return numbers.size() == 2
            && numbers.getLast().gap().equals("-")
            && numbers.getLast().digits().equals(nextYear.substring(2))
        ? range.span(Range.singleton(nextYear))
        : range;
  }

  /** Returns the numbers that may denote a version or a quantity. */
  List<String> getVersions() {
    return versions;
  }

  List<String> getIds() {
    return ids;
  }

  /** Returns the other numbers, which state the file's share of its dataset, with years first. */
  List<String> getPosition() {
    List<String> position = new ArrayList<>(years);
    position.addAll(months);
    position.addAll(otherNumbers);
    if (isWriterName()) {
      position.add(writerName);
    }
    return position;
  }

  /** Returns the positions of the files that may hold this one's rows too. */
  List<List<String>> listOuterPositions() {
    List<String> position = getPosition();
    List<List<String>> positions = new ArrayList<>();
    if (hasMonthOfYear && !position.isEmpty() && YEAR.matcher(position.getFirst()).lookingAt()) {
      List<String> shortened = new ArrayList<>(position);
      shortened.set(0, position.getFirst().substring(2));
      positions.add(shortened);
    }
    for (int index = 0; index < position.size(); index++) {
      boolean isName = isWriterName() && ids.isEmpty() && index == position.size() - 1;
      for (Pattern pattern :
          isName ? List.of(COMPACT_DATE, COUNTER_SUFFIX) : List.of(COMPACT_DATE)) {
        Matcher matcher = pattern.matcher(position.get(index));
        while (matcher.matches()) {
          List<String> outer = new ArrayList<>(position);
          outer.set(index, matcher.group(1));
          positions.add(outer);
          matcher.reset(pattern.equals(COMPACT_DATE) ? outer.get(index) : "");
        }
      }
    }
    return positions;
  }

  int countNumbers() {
    return years.size()
        + months.size()
        + otherNumbers.size()
        + versions.size()
        + (isWriterName() ? 0 : ids.size());
  }

  /** A single number is no date, because a counter also reaches 2025. */
  private static boolean startsWithDate(String text) {
    return text.matches("\\D*(19|20)\\d\\d((\\d\\d){0,2}\\D+\\d.*)");
  }

  /** Moves the generated ids of {@code text} to {@link #ids}. */
  private String removeIds(String text, @Nullable Pattern idPattern) {
    String result = text;
    for (Pattern pattern : List.of(FileStems.UUID_TEXT, FileStems.GENERATED_ID)) {
      result = pattern.matcher(result).replaceAll(match -> removeId(match.group()));
    }
    return idPattern == null
        ? result
        : FileStems.TOKEN
            .matcher(result)
            .replaceAll(
                match ->
                    idPattern.matcher(match.group()).matches()
                        ? removeId(match.group())
                        : match.group());
  }

  private String removeId(String token) {
    if ((token.length() < 16 && token.chars().allMatch(Character::isDigit))
        || HEXADECIMAL_DATE.matcher(token).matches()) {
      return token;
    }
    Matcher lettered = LETTERED_NUMBER.matcher(token);
    ids.add(lettered.matches() ? lettered.group(1) : token);
    return "_";
  }

  private void addRuns(String text) {
    MatchResult label = null;
    boolean followsDate = false;
    boolean followsSecondDate = false;
    String firstYear = "";
    int versionEnd = -1;
    for (Matcher run = RUN.matcher(text); run.find(); ) {
      if (Character.isDigit(run.group().charAt(0))) {
        // A padded counter keeps one zero, so that it never reads as a date.
        String number =
            run.group().replaceFirst("^0+(?=\\d{4})", "0").replaceFirst("^0+(?=\\d{1,3}$)", "");
        // A second date ends a range, or is that of the export.
        // Neither precedes the first date's year.
        followsSecondDate |=
            followsDate
                && FULL_DATE.matcher(text).region(run.start(), text.length()).lookingAt()
                && run.group().compareTo(firstYear) >= 0;
        boolean continuesVersion =
            versionEnd >= 0 && run.start() == versionEnd + 1 && text.charAt(versionEnd) == '.';
        if (continuesVersion
            || followsSecondDate
            || VERSION_NUMBER
                .matcher(text)
                .region(run.start(), text.length())
                .useTransparentBounds(true)
                .lookingAt()
            || (label != null && isVersion(label, run, followsDate))
            || isQuantity(text, run)) {
          versions.add(number);
          versionEnd = run.end();
        } else {
          (YEAR.matcher(run.group()).matches() ? years : otherNumbers).add(number);
        }
        label = null;
        if (firstYear.isEmpty() && YEAR.matcher(run.group()).lookingAt()) {
          firstYear = run.group().substring(0, 4);
          followsDate = true;
        }
      } else if (FileStems.CALENDAR_WORD.matcher(run.group()).matches()) {
        months.add(formatCalendarWord(run.group()));
        label = null;
        followsDate = true;
      } else {
        words.add(run.group());
        label = run.toMatchResult();
        // One letter labels the second date's time of day, as in T10.
        followsSecondDate &=
            run.group().length() == 1 || !SHARE_LABEL.matcher(run.group()).matches();
      }
    }
  }

  /**
   * A word after the dataset's name labels a version unless it is known to label a share, as in
   * {@code orders_try2} and {@code orders_2025_exported_20260105}.
   */
  private boolean isVersion(MatchResult label, MatchResult number, boolean followsDate) {
    boolean isAttachedCounter =
        label.end() == number.start() && number.group().length() <= MAXIMUM_COUNTER_LENGTH;
    return VERSION_LABEL.matcher(label.group()).matches()
        || (words.size() > 1
            && (followsDate || isAttachedCounter)
            && !SHARE_LABEL.matcher(label.group()).matches());
  }

  /** Files of different quantities overlap, as do the last 7 and the last 30 days. */
  private static boolean isQuantity(String text, MatchResult number) {
    Matcher unit = UNIT.matcher(text).region(number.end(), text.length());
    return number.group().length() <= MAXIMUM_COUNTER_LENGTH
        && unit.lookingAt()
        && !FileStems.CALENDAR_WORD.matcher(unit.group()).matches();
  }

  /** Returns a month or a day with two digits, and the empty text for null. */
  static String padNumber(@Nullable String digits) {
    return digits == null ? "" : Strings.padStart(digits, 2, '0');
  }

  /** Returns the number of a month, or a weekday itself. */
  static String formatCalendarWord(String word) {
    return Arrays.stream(Month.values())
        .filter(month -> month.name().regionMatches(true, 0, word, 0, 3))
        .map(month -> Integer.toString(month.getValue()))
        .findFirst()
        .orElse(word);
  }
}
