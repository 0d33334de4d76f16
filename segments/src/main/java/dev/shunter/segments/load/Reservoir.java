package dev.shunter.segments.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;

/** A uniform sample of bounded size. Not thread-safe. */
public final class Reservoir<T> {
  private final int capacity;
  private final List<T> sample = new ArrayList<>();
  private long addedCount;

  public Reservoir(int capacity) {
    this.capacity = capacity;
  }

  public void addElement(T element) {
    if (addedCount++ < capacity) {
      sample.add(element);
      return;
    }
    long index = ThreadLocalRandom.current().nextLong(addedCount);
    if (index < capacity) {
      sample.set((int) index, element);
    }
  }

  /** Maps each sampled element, with the number of added elements that it stands for. */
  public <R> List<R> mapSample(BiFunction<T, Double, R> mapper) {
    double weight = (double) addedCount / sample.size();
    return sample.stream().map(element -> mapper.apply(element, weight)).toList();
  }
}
