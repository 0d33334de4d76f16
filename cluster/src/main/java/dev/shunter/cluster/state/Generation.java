package dev.shunter.cluster.state;

/**
 * One Raft log of a cluster. A forced recovery begins the next, which supersedes all lower ones.
 *
 * @param id random; orders two recoveries that did not know of each other
 */
public record Generation(long number, long id) implements Comparable<Generation> {
  public static final Generation FIRST = new Generation(0, 0);

  /** The versions, epochs and terms of one generation: 15 years at two versions per second. */
  public static final long COUNTER_RANGE = 1_000_000_000;

  /** Returns the first version, epoch and term. */
  public long getFirstCounter() {
    return number * COUNTER_RANGE;
  }

  @Override
  public int compareTo(Generation other) {
    return number != other.number ? Long.compare(number, other.number) : Long.compare(id, other.id);
  }
}
