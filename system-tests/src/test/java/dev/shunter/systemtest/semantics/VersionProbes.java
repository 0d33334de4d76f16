package dev.shunter.systemtest.semantics;

import dev.shunter.core.type.Types;
import java.util.List;
import java.util.stream.Stream;

/**
 * Creates probes for changes between versions of the engines that the ordinary samples can miss.
 */
final class VersionProbes {
  /** Each line has a function, or "::" and a type, and then each operand's type and text. */
  private static final String EXPRESSIONS =
      """
      power¦numeric 10.0¦numeric -18
      extract¦text quarter¦interval -5 mons
      extract¦text week¦interval 15 days
      date_part¦text qtr¦interval -5 mons
      date_trunc¦text isoyear¦timestamp infinity
      isfinite¦interval infinity
      greatest¦interval 1 day¦interval infinity
      justify_days¦interval 2147483647 mons 30 days
      justify_hours¦interval 2147483647 days 24:00:00
      -¦timestamp 294000-01-01¦timestamp 4000-01-01 BC
      -¦timestamptz 4000-01-01 BC¦timestamptz 294000-01-01
      +¦timestamptz 1961-04-01 00:00:00.25¦interval 1 day
      +¦timestamp 1961-04-01 00:00:00.25¦interval 65 years
      +¦timestamp 2024-01-01¦interval 2147483647 days
      -¦timestamp 2024-01-01¦interval -2147483648 mons
      date_bin¦interval 15 minutes¦timestamp 294000-01-01¦timestamp 4000-01-01 BC
      width_bucket¦float8 3.5¦float8 1e23¦float8 -2.5¦int4 1
      to_char¦timestamptz 2024-01-05 10:00¦text of tzh:tzm
      to_char¦interval -5 mons -3 days -04:05:06¦text Q MM DD HH24 RM
      to_char¦int8 9007199254740993¦text RN
      to_number¦text -12.34¦text 99V9
      to_timestamp¦text 2024-01-05 +02¦text YYYY-MM-DD OF
      to_timestamp¦text 2024-01-05 01.4294968¦text YYYY-MM-DD SS.MS
      to_date¦text 2024 613566758¦text YYYY WW
      make_date¦int4 -2147483648¦int4 1¦int4 1
      ~~*¦text ɤ¦text Ɤ
      ~~*¦text Ɤ¦text ɤ
      ~~¦citext Ɤ¦citext ɤ
      upper¦text ɤƛ
      lower¦text ꟋꟜ
      ~*¦text Ɤ¦text ɤ
      ::date¦text Y2001M02D04
      ::date¦text 2024-01-05 epoch
      ::timestamp¦text 2024-01-05 infinity
      ::timestamp¦text 2024-01-05 T T10:20:30
      ::time¦text T10:20:30
      ::time¦text T102030
      ::interval¦text 1 day ago 2 hours
      ::oid¦text 0x10
      """;

  private VersionProbes() {}

  static List<Probe> createAll() {
    return EXPRESSIONS.lines().map(line -> createProbe(line.split("¦", -1))).toList();
  }

  private static Probe createProbe(String[] fields) {
    List<Sample> operands =
        Stream.of(fields)
            .skip(1)
            .map(field -> field.split(" ", 2))
            .map(words -> new Sample(Types.findByName(words[0]), words[1]))
            .toList();
    return fields[0].startsWith("::")
        ? TypeProbes.createCastProbe(operands.getFirst(), Types.findByName(fields[0].substring(2)))
        : FunctionProbes.createScalarProbe(fields[0], operands);
  }
}
