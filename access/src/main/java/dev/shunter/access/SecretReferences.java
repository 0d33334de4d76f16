package dev.shunter.access;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@code ${...}} references of a YAML file, which a rewrite must keep.
 *
 * @param textsByPath the unexpanded text of each value that has a reference, by its dotted key
 */
record SecretReferences(Map<String, String> textsByPath) {
  /**
   * Returns the tree {@code current}, with the reference of each scalar that equals its value in
   * the tree {@code previous}. Both trees are at the key {@code path}.
   */
  Object restoreReferences(String path, @Nullable Object previous, Object current) {
    if (current instanceof Map<?, ?> map && previous instanceof Map<?, ?> previousMap) {
      Map<Object, Object> restored = new LinkedHashMap<>();
      String prefix = path.isEmpty() ? "" : path + ".";
      map.forEach(
          (key, value) ->
              restored.put(key, restoreReferences(prefix + key, previousMap.get(key), value)));
      return restored;
    }
    if (current instanceof List<?> list && previous instanceof List<?> previousList) {
      return list.stream()
          .<Object>map(value -> findText(path + "[" + previousList.indexOf(value) + "]", value))
          .toList();
    }
    return current.equals(previous) ? findText(path, current) : current;
  }

  private Object findText(String path, Object value) {
    return textsByPath.get(path) instanceof String text ? text : value;
  }
}
