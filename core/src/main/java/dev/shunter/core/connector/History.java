package dev.shunter.core.connector;

/**
 * A period of a server in which no {@link TableState.Position} recurs, such as the term of one
 * primary process.
 *
 * <p>A process orders the histories that it has read itself by the time of that reading. One that
 * it knows only from another planner may be of any age, and so precedes all others. An adopted copy
 * is then never taken for a later one than a barrier.
 *
 * @param id equal on all planners
 * @param index positive, and greater for a history that this process has read later; 0 if decoded
 */
public record History(String id, long index) {
  public static History createDecoded(String id) {
    return new History(id, 0);
  }

  public boolean isSameAs(History other) {
    return id.equals(other.id);
  }

  /** Orders two positions, given the order that they have within one history. */
  public int comparePositions(History other, int orderInHistory) {
    if (isSameAs(other)) {
      return orderInHistory;
    }
    return index == other.index ? id.compareTo(other.id) : Long.compare(index, other.index);
  }
}
