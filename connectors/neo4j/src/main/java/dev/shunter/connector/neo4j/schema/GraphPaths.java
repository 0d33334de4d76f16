package dev.shunter.connector.neo4j.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The paths of the inferred catalog. That of an element id is the name of its {@link Source}, and
 * the others are a prefix and a name.
 */
final class GraphPaths {
  static final String LABEL_PREFIX = "label:";
  static final String TYPE_PREFIX = "type:";
  static final String PROPERTY_PREFIX = "property:";

  private GraphPaths() {}

  static String formatName(String path) {
    if (path.contains(":")) {
      return path.substring(path.indexOf(':') + 1);
    }
    return switch (Source.valueOf(path)) {
      case ENTITY -> "element_id";
      case START -> "start_element_id";
      case END -> "end_element_id";
    };
  }

  static @Nullable String findProperty(String path) {
    return path.startsWith(PROPERTY_PREFIX) ? formatName(path) : null;
  }

  /** Returns the elements whose ids are columns of the inferred {@code table}. */
  static List<Source> listIdSources(TableDeclaration table) {
    return table.label() == null ? List.of(Source.values()) : List.of(Source.ENTITY);
  }
}
