package dev.shunter.configuration;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads YAML as a tree of nodes, which keep their line numbers. */
final class YamlFile {
  private static final int ALIAS_LIMIT = 1000;

  private YamlFile() {}

  /** Reads a file in UTF-8, or in the encoding of its byte order mark. */
  static String readText(Path file) {
    try (Reader reader = new UnicodeReader(Files.newInputStream(file))) {
      return reader.readAllAsString();
    } catch (IOException exception) {
      throw new ConfigurationException(FileErrors.describeReadFailure(file, exception));
    }
  }

  /**
   * Parses the non-empty {@code text} of {@code file}, or throws {@link ConfigurationException}.
   */
  static Node parseNodes(Path file, String text) {
    LoaderOptions options = new LoaderOptions();
    options.setMergeOnCompose(true);
    options.setCodePointLimit(RecordBinder.FILE_CHARACTER_LIMIT);
    options.setMaxAliasesForCollections(ALIAS_LIMIT);
    try {
      Node root = new Yaml(options).compose(new StringReader(text));
      if (root == null) {
        throw new ConfigurationException(file + ": the file is empty");
      }
      return root;
    } catch (MarkedYAMLException exception) {
      // The exception's own message quotes the line, which may hold a secret.
      throw new ConfigurationException(
          "%s:%s:%s: invalid YAML: %s"
              .formatted(
                  file,
                  exception.getProblemMark().getLine() + 1,
                  exception.getProblemMark().getColumn() + 1,
                  exception.getProblem()));
    } catch (YAMLException exception) {
      throw new ConfigurationException(file + ": invalid YAML: " + exception.getMessage());
    }
  }
}
