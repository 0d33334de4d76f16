package dev.shunter.connector.lake.table;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the files whose dates fit no common format, so that equal periods can look different. */
final class DateFormats {
  /**
   * A part of a date, the compact dates, and seconds or milliseconds since 1970. Dates of four or
   * six digits have one format each, since the times of a series would fit several by chance. Ids
   * of two digits can precede ids of four, so those two lengths conflict only for a year.
   */
  private static final List<Pattern> FORMATS =
      Stream.of(
              "\\d\\d|(?!Y)(yM|My|MD|DM)",
              "Y|yM|My|MD|DM",
              "YM|MY|yMD|DMy|MDy",
              "YMD",
              "DMY",
              "MDY",
              "YMD\\d\\d",
              "YMD\\d{4}",
              "YMD\\d{6}",
              "1[4-9]\\d{8}",
              "1[4-9]\\d{11}")
          .map(DateFormats::compileFormat)
          .toList();

  private DateFormats() {}

  /**
   * Returns two files that have dates of different formats at one index of their numbers, or no
   * file. An index at which any file has another number holds counters or ids.
   */
  static List<DataFile> findMismatch(Map<DataFile, List<NameNumber>> numbersByFile) {
    if (numbersByFile.values().stream().allMatch(DateFormats::isYearAndMonth)) {
      return List.of();
    }
    Map<List<Integer>, Map<DataFile, String>> valuesByField = new LinkedHashMap<>();
    numbersByFile.forEach(
        (file, numbers) -> {
          List<String> values = listValues(numbers);
          for (int index = 0; index < values.size(); index++) {
            valuesByField
                .computeIfAbsent(List.of(numbers.size(), index), _ -> new LinkedHashMap<>())
                .put(file, values.get(index));
          }
        });
    return valuesByField.values().stream()
        .map(DateFormats::findMismatchInField)
        .filter(files -> !files.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** The order of these two numbers does not matter, since each is recognized by itself. */
  private static boolean isYearAndMonth(Collection<NameNumber> numbers) {
    return numbers.size() == 2
        && numbers.stream().anyMatch(NameNumber::isYear)
        && numbers.stream().anyMatch(number -> number.digits().length() <= 2);
  }

  /** Returns the concatenation of the numbers that can state a date, followed by each of them. */
  private static List<String> listValues(List<NameNumber> numbers) {
    if (numbers.size() == 1) {
      return List.of(numbers.getFirst().digits());
    }
    List<String> values =
        numbers.stream()
            .takeWhile(number -> !number.followsDay())
            .map(number -> NameParts.padNumber(number.digits()))
            .collect(Collectors.toCollection(ArrayList::new));
    values.addFirst(String.join("", values));
    return values;
  }

  private static List<DataFile> findMismatchInField(Map<DataFile, String> values) {
    Map<String, BitSet> formatsByValue = new HashMap<>();
    for (String value : values.values()) {
      if (formatsByValue.computeIfAbsent(value, DateFormats::findFormats).isEmpty()) {
        return List.of();
      }
    }
    BitSet commonFormats = new BitSet();
    commonFormats.set(0, FORMATS.size());
    DataFile narrowingFile = values.keySet().iterator().next();
    for (Map.Entry<DataFile, String> entry : values.entrySet()) {
      int previousCount = commonFormats.cardinality();
      commonFormats.and(requireNonNull(formatsByValue.get(entry.getValue())));
      if (commonFormats.isEmpty()) {
        return List.of(narrowingFile, entry.getKey());
      } else if (commonFormats.cardinality() < previousCount) {
        narrowingFile = entry.getKey();
      }
    }
    return List.of();
  }

  private static BitSet findFormats(String digits) {
    BitSet formats = new BitSet();
    for (int index = 0; index < FORMATS.size(); index++) {
      formats.set(index, FORMATS.get(index).matcher(digits).matches());
    }
    return formats;
  }

  private static Pattern compileFormat(String format) {
    return Pattern.compile(
        format
            .replace("Y", NameParts.YEAR.pattern())
            .replace("y", "(0[1-9]|[1-3]\\d)")
            .replace("M", "(0[1-9]|1[0-2])")
            .replace("D", "(0[1-9]|[12]\\d|3[01])"));
  }
}
