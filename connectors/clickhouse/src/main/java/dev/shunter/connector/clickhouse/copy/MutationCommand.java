package dev.shunter.connector.clickhouse.copy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A command of {@code system.mutations} that changes or deletes only the rows of its predicate.
 * ClickHouse lists it in a canonical form, with parentheses around each nested operator.
 *
 * @param predicate empty if the command changes no visible row
 */
record MutationCommand(Set<String> assignedNames, List<Term> predicate) {
  /** A token, or the terms between a pair of brackets. */
  record Term(String text, List<Term> children) {
    boolean isParenthesized() {
      return text.equals("(");
    }

    /** Returns the name that the term has as an identifier. */
    String getName() {
      return text.startsWith("`")
          ? text.substring(1, text.length() - 1).replaceAll("\\\\(.)", "$1")
          : text;
    }
  }

  private static final Pattern TOKEN =
      Pattern.compile(
          "'(?:[^'\\\\]++|\\\\.)*+'|`(?:[^`\\\\]++|\\\\.)*+`|-?[\\w.]+|[<>!=]+|\\S",
          Pattern.DOTALL);

  /** Returns null for a command that can affect any row, or that has another form. */
  static @Nullable MutationCommand parseCommand(String text) {
    List<Term> terms = parseTerms(text);
    if (terms == null || terms.isEmpty()) {
      return null;
    }
    if (terms.size() == 1) {
      terms = terms.getFirst().children();
    }
    List<String> words = terms.stream().map(Term::text).toList();
    if (words.equals(List.of("APPLY", "DELETED", "MASK"))) {
      return new MutationCommand(Set.of(), List.of());
    }
    int whereIndex = words.indexOf("WHERE");
    if (whereIndex < 1 || whereIndex != words.lastIndexOf("WHERE")) {
      return null;
    }
    Set<String> assignedNames = new HashSet<>();
    if (words.getFirst().equals("UPDATE")) {
      for (List<Term> assignment : splitTerms(terms.subList(1, whereIndex), ",")) {
        if (assignment.size() < 3 || !assignment.get(1).text().equals("=")) {
          return null;
        }
        // Another value of the mask of lightweight deletes can bring rows back.
        if (assignment.getFirst().getName().equals("_row_exists")
            && !(assignment.size() == 3 && assignment.getLast().text().equals("0"))) {
          return null;
        }
        assignedNames.add(assignment.getFirst().getName());
      }
    } else if (!words.getFirst().equals("DELETE")) {
      return null;
    }
    return new MutationCommand(assignedNames, terms.subList(whereIndex + 1, terms.size()));
  }

  static List<List<Term>> splitTerms(List<Term> terms, String separator) {
    List<List<Term>> operands = new ArrayList<>(List.of(new ArrayList<>()));
    for (Term term : terms) {
      if (term.text().equals(separator)) {
        operands.add(new ArrayList<>());
      } else {
        operands.getLast().add(term);
      }
    }
    return operands;
  }

  /** Returns null if {@code text} has an alias, which can take the name of a column. */
  private static @Nullable List<Term> parseTerms(String text) {
    Deque<List<Term>> openGroups = new ArrayDeque<>(List.of(new ArrayList<>()));
    for (Matcher token = TOKEN.matcher(text); token.find(); ) {
      switch (token.group()) {
        case "AS" -> {
          return null;
        }
        case "(", "[" -> {
          Term group = new Term(token.group(), new ArrayList<>());
          openGroups.getLast().add(group);
          openGroups.addLast(group.children());
        }
        case ")", "]" -> {
          openGroups.removeLast();
          if (openGroups.isEmpty()) {
            return null;
          }
        }
        default -> openGroups.getLast().add(new Term(token.group(), List.of()));
      }
    }
    return openGroups.size() == 1 ? openGroups.getFirst() : null;
  }
}
