package dev.shunter.bench.workload;

import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** Reads files of named statements, each preceded by {@code -- key: value} lines. */
public final class SqlScript {
  private static final Pattern ATTRIBUTE = Pattern.compile("\\s*--\\s*([a-z_]+):\\s*(.*)");
  private static final Pattern LAST_LINE = Pattern.compile("(?!\\s*--)(.*?)(?<!;);(\\s*--[^']*)?");

  /**
   * A statement without its semicolon.
   *
   * @param location the file and the number of its first line
   */
  public record Entry(String location, Map<String, String> attributes, String text) {
    public String getAttribute(String key) {
      String value = attributes.get(key);
      if (value == null) {
        throw new SandboxException(
            location + ": expected a line \"-- " + key + ": VALUE\" before the statement");
      }
      return value;
    }

    public String getName() {
      return getAttribute("name");
    }

    double getNumber(String key) {
      String value = getAttribute(key);
      if (!value.matches("\\d*\\.?\\d+")) {
        throw new SandboxException(
            "%s: %s must be a number such as 0.5, but is \"%s\"".formatted(location, key, value));
      }
      return Double.parseDouble(value);
    }
  }

  private SqlScript() {}

  /** Reads a file under the resource directory {@code workload}. */
  public static List<Entry> readEntries(String fileName) {
    return parseEntries(fileName, LocalFiles.readResource("/workload/" + fileName));
  }

  /** Reads a file in UTF-8, or in the encoding of its byte order mark. */
  static List<Entry> readEntries(Path file) {
    String text =
        Tasks.callStep(
            "read " + file + " as Unicode text",
            () -> {
              try (BOMInputStream input =
                  BOMInputStream.builder()
                      .setPath(file)
                      .setByteOrderMarks(
                          ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                      .get()) {
                Charset charset =
                    Charset.forName(Objects.requireNonNullElse(input.getBOMCharsetName(), "UTF-8"));
                return charset
                    .newDecoder()
                    .decode(ByteBuffer.wrap(input.readAllBytes()))
                    .toString();
              }
            });
    return parseEntries(file.toString(), text);
  }

  static boolean hasResource(String fileName) {
    return SqlScript.class.getResource("/workload/" + fileName) != null;
  }

  private static List<Entry> parseEntries(String fileName, String script) {
    List<String> lines = script.lines().map(String::stripTrailing).toList();
    List<Entry> entries = new ArrayList<>();
    Map<String, String> attributes = new HashMap<>();
    List<String> statementLines = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      String location = fileName + ":" + (index + 1 - statementLines.size());
      Matcher attribute = ATTRIBUTE.matcher(line);
      if (statementLines.isEmpty() && attribute.matches()) {
        attributes.put(attribute.group(1), attribute.group(2));
      } else if (attribute.matches() && attribute.group(1).equals("name")) {
        throw new SandboxException(location + ": the statement does not end with a semicolon");
      } else if (!statementLines.isEmpty() || !(line.isEmpty() || line.strip().startsWith("--"))) {
        Matcher lastLine = LAST_LINE.matcher(line);
        statementLines.add(lastLine.matches() ? lastLine.group(1) : line);
        if (lastLine.matches() || index == lines.size() - 1) {
          entries.add(
              new Entry(location, Map.copyOf(attributes), String.join("\n", statementLines)));
          attributes.clear();
          statementLines.clear();
        }
      }
    }
    return entries;
  }
}
