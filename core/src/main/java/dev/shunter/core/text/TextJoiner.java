package dev.shunter.core.text;

import dev.shunter.core.concurrent.WorkMeter;

/** Joins texts as they are computed, and raises 54000 as soon as the result is too long. */
public final class TextJoiner {
  private final StringBuilder output;
  private final String separator;
  private final String suffix;
  private boolean isEmpty = true;

  public TextJoiner(String separator, String prefix, String suffix) {
    this.separator = separator;
    this.suffix = suffix;
    output = new StringBuilder(prefix);
  }

  public boolean isEmpty() {
    return isEmpty;
  }

  public void add(String part) {
    String delimiter = isEmpty ? "" : separator;
    Texts.checkLength(
        (long) output.length() + delimiter.length() + part.length() + suffix.length());
    WorkMeter.chargeLoop(part.length() / 16);
    output.append(delimiter).append(part);
    isEmpty = false;
  }

  @Override
  public String toString() {
    return output + suffix;
  }
}
