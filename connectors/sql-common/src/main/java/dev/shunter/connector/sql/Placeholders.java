package dev.shunter.connector.sql;

import dev.shunter.connector.sql.SqlStatement.Binding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The placeholders of one statement. A dialect may discard text that it has generated, and engines
 * reject gaps in the numbering, so placeholders are markers until the statement is complete.
 */
public final class Placeholders {
  private static final char MARKER = 0;

  private final List<Binding> bindings = new ArrayList<>();
  private final List<String> literals = new ArrayList<>();
  private final Map<Object, String> markersByKey = new HashMap<>();

  /**
   * Returns the placeholder of {@code binding}. Equal keys share one, which lets the backend match
   * an expression in the select list with its repetition in GROUP BY.
   */
  public String addBinding(Object key, Binding binding) {
    return markersByKey.computeIfAbsent(
        key,
        _ -> {
          bindings.add(binding);
          return MARKER + Integer.toString(bindings.size() - 1) + MARKER;
        });
  }

  /** Returns a marker for a long literal, which is copied once the statement is complete. */
  public String addLiteral(String text) {
    literals.add(text);
    return MARKER + Integer.toString(-literals.size()) + MARKER;
  }

  /** Replaces the markers of {@code text} with {@code $n}, and appends their bindings in order. */
  String numberMarkers(String text, List<Binding> usedBindings) {
    int[] numbers = new int[bindings.size()];
    StringBuilder numbered = new StringBuilder(text.length());
    int start = 0;
    for (int open = text.indexOf(MARKER); open >= 0; open = text.indexOf(MARKER, start)) {
      int close = text.indexOf(MARKER, open + 1);
      int index = Integer.parseInt(text, open + 1, close, 10);
      numbered.append(text, start, open);
      if (index < 0) {
        numbered.append(literals.get(-index - 1));
      } else {
        if (numbers[index] == 0) {
          usedBindings.add(bindings.get(index));
          numbers[index] = usedBindings.size();
        }
        numbered.append('$').append(numbers[index]);
      }
      start = close + 1;
    }
    return numbered.append(text, start, text.length()).toString();
  }
}
