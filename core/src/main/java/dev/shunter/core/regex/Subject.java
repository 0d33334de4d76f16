package dev.shunter.core.regex;

import static dev.shunter.core.error.SqlState.PROGRAM_LIMIT_EXCEEDED;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.text.Texts;

/** A text that is being searched, and the work that the search may still do. */
final class Subject {
  /** Under a second of matching. */
  private static final long MAXIMUM_STEP_COUNT = 100_000_000;

  private final int[] characters;
  private final WorkMeter meter = WorkMeter.getCurrent();
  private long stepCount;

  Subject(String text) {
    characters = new int[Texts.countCharacters(text)];
    for (int index = 0, offset = 0; index < characters.length; index++) {
      characters[index] = text.codePointAt(offset);
      offset += Character.charCount(characters[index]);
    }
  }

  int getLength() {
    return characters.length;
  }

  /** Returns -1 outside the text. */
  int getCharacter(int position) {
    return position < 0 || position >= characters.length ? -1 : characters[position];
  }

  String getText(int start, int end) {
    return new String(characters, start, end - start);
  }

  void countSteps(int count) {
    meter.chargeSteps(count);
    stepCount += count;
    if (stepCount > MAXIMUM_STEP_COUNT) {
      throw new SqlException(
              PROGRAM_LIMIT_EXCEEDED,
              "regular expression needs more than " + MAXIMUM_STEP_COUNT + " steps for one value")
          .withHint("Simplify the pattern, or apply it to shorter text.");
    }
  }
}
