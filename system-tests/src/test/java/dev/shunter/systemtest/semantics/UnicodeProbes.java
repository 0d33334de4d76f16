package dev.shunter.systemtest.semantics;

import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Creates probes for the case and the classes of every code point in the first two planes. */
final class UnicodeProbes {
  private static final int BLOCK_SIZE = 256;
  private static final int CODE_POINT_LIMIT = 0x20000;
  private static final List<String> PATTERNS =
      List.of(
          "\\w",
          "\\d",
          "\\s",
          "[[:alpha:]]",
          "[[:upper:]]",
          "[[:lower:]]",
          "[[:punct:]]",
          "[[:print:]]",
          "[[:graph:]]",
          "[[:blank:]]",
          "[[:cntrl:]]",
          "(?i)[[:upper:]]",
          "(?i)[a-zà-ɏ]",
          "(?i)[ksiσǅẞ]");

  private UnicodeProbes() {}

  static List<Probe> createAll() {
    List<Probe> probes = new ArrayList<>();
    for (int start = 1; start < CODE_POINT_LIMIT; start += BLOCK_SIZE) {
      int[] codePoints =
          IntStream.range(start, start + BLOCK_SIZE)
              .filter(codePoint -> Character.getType(codePoint) != Character.SURROGATE)
              .toArray();
      String text = new String(codePoints, 0, codePoints.length);
      for (String name : List.of("lower", "upper", "initcap", "casefold")) {
        probes.add(createProbe(name, text));
      }
      PATTERNS.forEach(
          pattern -> probes.add(createProbe("regexp_replace", text, pattern, "", "g")));
    }
    return probes;
  }

  private static Probe createProbe(String name, String... arguments) {
    List<Sample> samples =
        Arrays.stream(arguments).map(text -> new Sample(Type.TEXT, text)).toList();
    Probe call = FunctionProbes.createScalarProbe(name, samples);
    return new Probe(call.sql(), samples.subList(0, 1), call.evaluation());
  }
}
