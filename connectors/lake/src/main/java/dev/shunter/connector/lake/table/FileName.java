package dev.shunter.connector.lake.table;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file's name without its Parquet extension and codec.
 *
 * @param suffix what follows the extension, or replaces it, as {@code .bak} does
 */
record FileName(String base, String suffix) {
  private static final Pattern EXTENSION =
      Pattern.compile(
          "(?i)([._-](%1$s))?\\.(%2$s)(?!\\p{L})(\\.(%1$s)$)?"
              .formatted(DataPaths.CODEC_NAMES, DataPaths.EXTENSION_NAMES));
  private static final Pattern OTHER_EXTENSION = Pattern.compile("(\\.\\p{L}+\\d?|~)$");

  static FileName parseName(String name) {
    Matcher extension = EXTENSION.matcher(name);
    if (extension.find()) {
      return new FileName(name.substring(0, extension.start()), name.substring(extension.end()));
    }
    Matcher other = OTHER_EXTENSION.matcher(name);
    int baseLength = other.find() ? other.start() : name.length();
    return new FileName(name.substring(0, baseLength), name.substring(baseLength));
  }
}
