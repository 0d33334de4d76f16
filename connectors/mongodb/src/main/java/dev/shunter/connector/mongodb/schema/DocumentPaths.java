package dev.shunter.connector.mongodb.schema;

import dev.shunter.core.inference.PathSyntax;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The relation between the {@linkplain Field#path paths} of fields and the names of columns. */
public enum DocumentPaths implements PathSyntax {
  SYNTAX;

  private static final int MAXIMUM_CANDIDATE_PATH_COUNT = 64;

  @Override
  public String formatName(String path) {
    return Field.isLiteral(path) ? Field.decodeLiteralName(path) : path.replace('.', '_');
  }

  @Override
  public List<String> listParents(String path) {
    List<String> parents = new ArrayList<>();
    for (int end = path.indexOf('.'); end >= 0; end = path.indexOf('.', end + 1)) {
      parents.add(path.substring(0, end));
    }
    return parents;
  }

  /** Returns the paths that flatten to {@code columnName}: any underscore may stand for a dot. */
  static List<String> listCandidatePaths(String columnName) {
    if (!Shape.isAddressable(columnName)) {
      return List.of(Shape.formatTopLevelPath(columnName));
    }
    List<String> paths = new ArrayList<>(List.of(columnName));
    for (int index = columnName.indexOf('_');
        index >= 0 && paths.size() < MAXIMUM_CANDIDATE_PATH_COUNT;
        index = columnName.indexOf('_', index + 1)) {
      for (String path : List.copyOf(paths)) {
        if (path.split("\\.", -1).length < Shape.MAXIMUM_DEPTH) {
          paths.add(path.substring(0, index) + '.' + path.substring(index + 1));
        }
      }
    }
    paths.removeIf(path -> !Arrays.stream(path.split("\\.", -1)).allMatch(Shape::isAddressable));
    return paths;
  }
}
