package dev.shunter.bench.workload;

import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Draws shapes from templates with alternatives, written <code>{{ a ;; b ;; c }}</code>. They nest.
 */
final class ShapeGenerator {
  private static final Pattern INNERMOST_CHOICE =
      Pattern.compile("\\{\\{(?!\\{\\{)((?:[^{}]++|\\{[^{}]*+})*+)}}");
  private static final int MAXIMUM_ATTEMPT_COUNT = 20;

  private final RandomGenerator random;
  private final Set<Integer> usedTextHashes = new HashSet<>();

  ShapeGenerator(RandomGenerator random) {
    this.random = random;
  }

  /** Returns a shape that was not drawn before, unless nearly all of them were. */
  Template drawShape(Template template) {
    String text;
    int attemptCount = 0;
    do {
      text = chooseAlternatives(template.getText());
    } while (!usedTextHashes.add(text.hashCode()) && ++attemptCount < MAXIMUM_ATTEMPT_COUNT);
    return new Template(template.getName(), template.getQueryClass(), text);
  }

  private String chooseAlternatives(String text) {
    String result =
        INNERMOST_CHOICE
            .matcher(text)
            .replaceAll(
                choice -> {
                  String[] alternatives = choice.group(1).split(";;", -1);
                  return Matcher.quoteReplacement(
                      alternatives[random.nextInt(alternatives.length)].strip());
                });
    return result.equals(text) ? text : chooseAlternatives(result);
  }
}
