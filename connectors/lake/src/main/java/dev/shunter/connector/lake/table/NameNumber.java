package dev.shunter.connector.lake.table;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A number or the name of a month in a path.
 *
 * @param digits the number as it is written, or the month with two digits
 * @param gap the text since the previous number
 * @param label {@link #MONTH_LABEL} for the name of a month, and otherwise the last word of {@code
 *     gap} or the empty text
 * @param followsDay whether the previous numbers can state a day, so that this one can be a time
 */
record NameNumber(String digits, String gap, String label, boolean followsDay) {
  static final String MONTH_LABEL = "name of a month";

  private static final Pattern RUN = Pattern.compile("\\p{L}+|\\d+");
  private static final Pattern DAY = Pattern.compile("\\d{7,}|\\d\\d(0[1-9]|1[0-2])[0-3]\\d");
  private static final int DAY_NUMBER_COUNT = 3;

  /** Takes a path in lower case, without ids. */
  static List<NameNumber> parseNumbers(String path) {
    List<NameNumber> numbers = new ArrayList<>();
    StringBuilder previousDigits = new StringBuilder();
    String label = "";
    int gapStart = 0;
    for (Matcher run = RUN.matcher(path); run.find(); ) {
      String digits = run.group();
      if (FileStems.CALENDAR_WORD.matcher(digits).matches()) {
        digits = NameParts.padNumber(NameParts.formatCalendarWord(digits));
        label = MONTH_LABEL;
      }
      if (!Character.isDigit(digits.charAt(0))) {
        // The last letter of b2b labels nothing.
        boolean isSuffix =
            !numbers.isEmpty()
                && run.start() == gapStart
                && (run.end() == path.length() || !Character.isDigit(path.charAt(run.end())));
        label = isSuffix ? "" : digits;
        continue;
      }
      boolean followsDay =
          numbers.size() >= DAY_NUMBER_COUNT || DAY.matcher(previousDigits).matches();
      numbers.add(new NameNumber(digits, path.substring(gapStart, run.start()), label, followsDay));
      previousDigits.append(digits);
      label = "";
      gapStart = run.end();
    }
    return numbers;
  }

  boolean isMonthName() {
    return label.equals(MONTH_LABEL);
  }

  boolean isYear() {
    return NameParts.YEAR.matcher(digits).matches();
  }
}
