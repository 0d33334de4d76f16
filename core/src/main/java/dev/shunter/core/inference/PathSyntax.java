package dev.shunter.core.inference;

import java.util.List;

/** Interprets the paths by which one engine addresses the fields of a table. */
@FunctionalInterface
public interface PathSyntax {
  /** Returns the name that {@code path} gets unless it is taken or exceeds 63 bytes. */
  String formatName(String path);

  /** Returns the paths of the subdocuments that contain {@code path}, outermost first. */
  default List<String> listParents(String path) {
    return List.of();
  }
}
