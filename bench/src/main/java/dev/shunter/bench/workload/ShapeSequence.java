package dev.shunter.bench.workload;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The successive shapes of a template with alternatives, each of which recurs for a fixed lifetime.
 * They depend only on the seed and the template's name. Not thread-safe.
 */
final class ShapeSequence {
  private final Template template;
  private final long lifetimeSeconds;
  private final ShapeGenerator generator;
  private Template currentShape;
  private long endSecond;

  ShapeSequence(Template template, long lifetimeSeconds, long seed) {
    this.template = template;
    this.lifetimeSeconds = lifetimeSeconds;
    RandomGenerator random = new SplittableRandom(31 * seed + template.getName().hashCode());
    generator = new ShapeGenerator(random);
    // Templates of one lifetime change at different times.
    endSecond = 1 + random.nextLong(lifetimeSeconds);
    currentShape = generator.drawShape(template);
  }

  /** Returns the shape at {@code second}, which must not decrease between calls. */
  Template getShape(long second) {
    for (; endSecond <= second; endSecond += lifetimeSeconds) {
      currentShape = generator.drawShape(template);
    }
    return currentShape;
  }
}
