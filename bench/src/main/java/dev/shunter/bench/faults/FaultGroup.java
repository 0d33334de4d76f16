package dev.shunter.bench.faults;

import java.util.Arrays;
import java.util.List;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Faults that overlap: each starts half of the fault duration after the previous one is in force.
 */
record FaultGroup(List<FaultKind> kinds) {
  @Override
  public String toString() {
    return String.join("+", kinds.stream().map(FaultKind::toString).toList());
  }

  /** Parses kinds that are joined by "+". */
  static final class Converter implements ITypeConverter<FaultGroup> {
    @Override
    public FaultGroup convert(String text) {
      List<FaultKind> kinds =
          Arrays.stream(text.split("\\+", -1)).map(Converter::parseKind).toList();
      if (kinds.stream().filter(FaultKind::destroysData).count() > 1) {
        throw new TypeConversionException(
            "\"" + text + "\" could destroy the data of a majority, which no promise covers");
      }
      return new FaultGroup(kinds);
    }

    private static FaultKind parseKind(String name) {
      List<FaultKind> kinds = List.of(FaultKind.values());
      return kinds.stream()
          .filter(kind -> kind.toString().equalsIgnoreCase(name))
          .findFirst()
          .orElseThrow(
              () ->
                  new TypeConversionException(
                      "unknown fault \"" + name + "\"; expected one of " + kinds));
    }
  }
}
